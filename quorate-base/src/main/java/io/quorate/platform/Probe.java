package io.quorate.platform;

import java.util.function.LongConsumer;

/** The switches of an experiment. */
public final class Probe {
    public static final double BUDGET = Double.parseDouble(System.getProperty("x.budget", "0"));
    public static final long ROCKS = Long.getLong("x.rocks", 0) << 20;
    public static final long IO = Long.getLong("x.io", 4096) << 20;
    public static final int TASKS = Integer.getInteger("x.tasks", 2);
    public static final boolean DEFER = Boolean.getBoolean("x.defer");
    public static final boolean EST = Boolean.getBoolean("x.est");
    public static volatile long buildNanos = System.nanoTime() - 10_000_000_000L;
    public static volatile LongConsumer workerCharge = _ -> {};

    public static volatile Object store = "";
    public static volatile java.util.function.BooleanSupplier hasMigration = () -> false;

    private Probe() {}
}
