package io.quorate.node.memory;

/**
 * One sample of a node's memory.
 *
 * @param residentBytes the node and its build worker, with the row cache
 * @param unusedHeapBytes how much the heap may still grow
 * @param unusedWorkerBytes how much a running worker may still grow
 * @param availableBytes what the machine and the control groups have left, less the margin that stays free
 * @param tableBytes the size of the table files
 */
record MemoryUsage(
        long residentBytes,
        long rowCacheBytes,
        long unusedHeapBytes,
        long unusedWorkerBytes,
        long availableBytes,
        long tableBytes) {}
