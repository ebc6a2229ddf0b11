/*
 * Preloaded into a node by DiskFaultInjector. Each fault is active while a file of its name exists in the directory
 * QUORATE_FAULT_DIRECTORY, and affects the files under QUORATE_FAULT_PREFIX.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is_fault_active_for(const char *name, const char *path_part, int descriptor) {
    char path[PATH_MAX];
    char target[PATH_MAX] = "";
    snprintf(path, sizeof path, "%s/%s", getenv("QUORATE_FAULT_DIRECTORY"), name);
    if (access(path, F_OK) != 0) {
        return false;
    }
    const char *prefix = getenv("QUORATE_FAULT_PREFIX");
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    return readlink(path, target, sizeof target - 1) > 0 && strncmp(target, prefix, strlen(prefix)) == 0 &&
           strstr(target, path_part) != NULL;
}

static bool is_fault_active(const char *name, int descriptor) {
    return is_fault_active_for(name, "", descriptor);
}

static int return_error(int error) {
    errno = error;
    return -1;
}

int fdatasync(int descriptor) {
    while (is_fault_active("STALLED_FSYNC", descriptor)) {
        usleep(10000);
    }
    if (is_fault_active_for("SLOW_REDO_FILE", "/redo-", descriptor)) {
        usleep(400000);
    }
    return is_fault_active("FAILED_FSYNC", descriptor) ? return_error(EIO) : syscall(SYS_fdatasync, descriptor);
}

ssize_t write(int descriptor, const void *bytes, size_t count) {
    return is_fault_active("FULL_DISK", descriptor) ? return_error(ENOSPC) : syscall(SYS_write, descriptor, bytes, count);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t offset) {
    return is_fault_active("FULL_DISK", descriptor) ? return_error(ENOSPC)
                                                    : syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}
