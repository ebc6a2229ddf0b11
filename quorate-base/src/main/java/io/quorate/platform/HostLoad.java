package io.quorate.platform;

/**
 * The recent load of the host, or of the container, that a process runs on.
 *
 * @param spareProcessorCount the processors that were idle or ran only low-priority threads
 * @param stalledFraction the share of the time in which some task waited for the disk or for memory
 */
public record HostLoad(double processorCount, double spareProcessorCount, double stalledFraction) {}
