package io.quorate.replication;

/** The epoch and index of a log entry. Of two logs, the one with the greater last position is the most received. */
public record LogPosition(long epoch, long index) implements Comparable<LogPosition> {
    /** The position before the first entry of a group. */
    public static final LogPosition ORIGIN = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(index, other.index);
    }

    public boolean isAfter(LogPosition other) {
        return compareTo(other) > 0;
    }
}
