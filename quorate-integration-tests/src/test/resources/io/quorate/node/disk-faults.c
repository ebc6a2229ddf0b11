/*
 * Preloaded into a node by DiskFaultInjector. Each fault is active while a file of its name exists in the directory
 * QUORATE_FAULT_DIRECTORY, and affects the files under QUORATE_FAULT_PREFIX.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <ftw.h>
#include <limits.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

typedef long (*syscall_function)(long, ...);

static syscall_function find_real_syscall(void) {
    static _Atomic syscall_function function;
    if (function == NULL) {
        function = dlsym(RTLD_NEXT, "syscall");
    }
    return function;
}

#define call_kernel(...) find_real_syscall()(__VA_ARGS__)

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

/* The size of the file CAPACITY, if there is one, is the size of the file system under the prefix. */
static long read_capacity(void) {
    char path[PATH_MAX];
    struct stat status;
    snprintf(path, sizeof path, "%s/CAPACITY", getenv("QUORATE_FAULT_DIRECTORY"));
    return stat(path, &status) == 0 ? status.st_size : 0;
}

static __thread long used_bytes;

static int add_file_size(const char *path, const struct stat *status, int type) {
    used_bytes += type == FTW_F && status->st_nlink > 0 ? status->st_size / status->st_nlink : 0;
    return 0;
}

static long measure_free_bytes(void) {
    used_bytes = 0;
    ftw(getenv("QUORATE_FAULT_PREFIX"), add_file_size, 8);
    long capacity = read_capacity();
    return capacity > used_bytes ? capacity - used_bytes : 0;
}

/* A negative offset stands for the end of the file. */
static bool lacks_space(int descriptor, long offset, long count) {
    struct stat status;
    if (is_fault_active("CAPACITY", descriptor) && fstat(descriptor, &status) == 0) {
        long added_bytes = offset < 0 ? count : offset + count - status.st_size;
        return added_bytes > 0 && added_bytes > measure_free_bytes();
    }
    return is_fault_active("FULL_DISK", descriptor);
}

int statvfs64(const char *path, struct statvfs64 *result) {
    int (*real_statvfs)(const char *, struct statvfs64 *) = dlsym(RTLD_NEXT, "statvfs64");
    int code = real_statvfs(path, result);
    const char *prefix = getenv("QUORATE_FAULT_PREFIX");
    if (code == 0 && read_capacity() > 0 && strncmp(path, prefix, strlen(prefix)) == 0) {
        result->f_blocks = read_capacity() / result->f_frsize;
        result->f_bfree = result->f_bavail = measure_free_bytes() / result->f_frsize;
    }
    return code;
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
    return is_fault_active("FAILED_FSYNC", descriptor) ? return_error(EIO) : call_kernel(SYS_fdatasync, descriptor);
}

ssize_t write(int descriptor, const void *bytes, size_t count) {
    return lacks_space(descriptor, -1, count) ? return_error(ENOSPC) : call_kernel(SYS_write, descriptor, bytes, count);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t offset) {
    return lacks_space(descriptor, offset, count) ? return_error(ENOSPC)
                                                  : call_kernel(SYS_pwrite64, descriptor, bytes, count, offset);
}

/* UNREADABLE_FILE is a symbolic link to a file whose middle byte cannot be read. A negative offset stands for the file position. */
static bool covers_unreadable_sector(int descriptor, size_t count, off64_t offset) {
    char path[PATH_MAX];
    struct stat unreadable;
    struct stat status;
    snprintf(path, sizeof path, "%s/UNREADABLE_FILE", getenv("QUORATE_FAULT_DIRECTORY"));
    if (stat(path, &unreadable) != 0 || fstat(descriptor, &status) != 0 || status.st_dev != unreadable.st_dev ||
        status.st_ino != unreadable.st_ino) {
        return false;
    }
    off64_t start = offset < 0 ? lseek64(descriptor, 0, SEEK_CUR) : offset;
    return start <= status.st_size / 2 && status.st_size / 2 < start + (off64_t) count;
}

ssize_t read(int descriptor, void *bytes, size_t count) {
    return covers_unreadable_sector(descriptor, count, -1) ? return_error(EIO) : call_kernel(SYS_read, descriptor, bytes, count);
}

static void wait_while_reads_stall(int descriptor) {
    if (is_fault_active("SLOW_READ", descriptor)) {
        usleep(200000);
    }
    while (is_fault_active("STALLED_READ", descriptor)) {
        usleep(10000);
    }
}

static bool should_read_fail(int descriptor, size_t count, off64_t offset) {
    /* Every second read beyond the start of a table file fails, beginning with the first one of each thread. */
    static __thread unsigned read_count;
    if (offset > 0 && is_fault_active_for("INTERMITTENT_READ", ".sst", descriptor) && read_count++ % 2 == 0) {
        return true;
    }
    return is_fault_active("FAILED_READ", descriptor) || covers_unreadable_sector(descriptor, count, offset);
}

ssize_t pread64(int descriptor, void *bytes, size_t count, off64_t offset) {
    wait_while_reads_stall(descriptor);
    return should_read_fail(descriptor, count, offset) ? return_error(EIO)
                                                       : call_kernel(SYS_pread64, descriptor, bytes, count, offset);
}

ssize_t pread(int descriptor, void *bytes, size_t count, off_t offset) {
    return pread64(descriptor, bytes, count, offset);
}

struct stalled_read {
    aio_context_t context;
    struct iocb request;
};

static void *submit_after_stall(void *argument) {
    struct stalled_read *stalled = argument;
    struct iocb *request = &stalled->request;
    wait_while_reads_stall(request->aio_fildes);
    call_kernel(SYS_io_submit, stalled->context, 1L, &request);
    free(stalled);
    return NULL;
}

/* As on a hung disk, the submission of a stalled read succeeds, and its event comes after the fault. */
static long submit_read(aio_context_t context, struct iocb *request) {
    if (is_fault_active("STALLED_READ", request->aio_fildes)) {
        struct stalled_read *stalled = malloc(sizeof *stalled);
        *stalled = (struct stalled_read){context, *request};
        pthread_t thread;
        return pthread_create(&thread, NULL, submit_after_stall, stalled) == 0 && pthread_detach(thread) == 0
                   ? 1
                   : return_error(EAGAIN);
    }
    return should_read_fail(request->aio_fildes, request->aio_nbytes, request->aio_offset)
               ? return_error(EIO)
               : call_kernel(SYS_io_submit, context, 1L, &request);
}

/* BlockReader makes its system calls through this function. io_submit accepts only the first read of a batch. */
long syscall(long number, ...) {
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) {
        arguments[i] = va_arg(list, long);
    }
    va_end(list);
    if (number == SYS_pread64) {
        return pread64(arguments[0], (void *) arguments[1], arguments[2], arguments[3]);
    }
    if (number == SYS_io_submit && arguments[1] > 0) {
        return submit_read(arguments[0], *(struct iocb **) arguments[2]);
    }
    return call_kernel(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
