package io.quorate.workload.load;

/**
 * The requests scheduled in a time range. One that failed or got no reply counts with a latency of one hour, so that
 * failures raise the percentiles instead of disappearing from them.
 */
public record LatencySummary(long offered, long completed, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    public String formatText() {
        return "p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.1f ms, %d of %d completed"
                .formatted(p50Ms, p99Ms, p999Ms, maxMs, completed, offered);
    }

    public double getCompletedPercent() {
        return offered == 0 ? 100 : Math.floor(100_000.0 * completed / offered) / 1000;
    }
}
