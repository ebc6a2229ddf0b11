// Measures whether a starved process that creates, syncs and deletes files delays a log's fsyncs.
// Usage: starved-writer-probe LOG_DIRECTORY WRITER_DIRECTORY SECONDS FIRST_CPU idle|normal|none
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static long readMicros() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
static void pinToCpu(int cpu) { cpu_set_t set; CPU_ZERO(&set); CPU_SET(cpu, &set); sched_setaffinity(0, sizeof set, &set); }
int main(int count, char **arguments) {
    long end = readMicros() + atoi(arguments[3]) * 1000000L; int cpu = atoi(arguments[4]); char *buffer = aligned_alloc(4096, 1 << 20), path[512], other[512];
    long *fileCount = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    memset(buffer, 1, 1 << 20); sprintf(path, "%s/log", arguments[1]);
    int log = open(path, O_CREAT | O_WRONLY | O_DIRECT, 0644);
    pwrite(log, buffer, 1 << 20, 0); fsync(log);
    // The busy loop pauses briefly, so that the writers start operations and are preempted within them.
    if (!fork()) { pinToCpu(cpu); while (readMicros() < end) { for (long until = readMicros() + 40000; readMicros() < until;); usleep(200 + rand() % 500); } return 0; }
    for (int id = 0; id < 4 && strcmp(arguments[5], "none"); id++) if (!fork()) {
        pinToCpu(cpu); struct sched_param parameters = {0}; syscall(SYS_ioprio_set, 1, 0, 2 << 13 | 7);
        if (!strcmp(arguments[5], "idle")) sched_setscheduler(0, SCHED_IDLE, &parameters);
        sprintf(path, "%s/partial-%d", arguments[2], id); sprintf(other, "%s/file-%d", arguments[2], id);
        while (readMicros() < end) {
            int file = open(path, O_CREAT | O_WRONLY | (id % 2 ? O_DIRECT : 0), 0644);
            pwrite(file, buffer, 16384, 0); ftruncate(file, 16000); rename(path, other); fdatasync(file); close(file); unlink(other);
            __sync_fetch_and_add(fileCount, 1);
        }
        return 0;
    }
    long maxMicros = 0, slowCount = 0, syncCount = 0;
    for (long start; (start = readMicros()) < end; syncCount++) {
        pwrite(log, buffer, 4096, syncCount % 256 * 4096); fdatasync(log);
        long micros = readMicros() - start; maxMicros = micros > maxMicros ? micros : maxMicros; slowCount += micros > 30000; usleep(500);
    }
    while (wait(NULL) > 0);
    printf("%s: files=%ld syncs=%ld over_30ms=%ld max=%.1f ms\n", arguments[5], *fileCount, syncCount, slowCount, maxMicros / 1e3);
}
