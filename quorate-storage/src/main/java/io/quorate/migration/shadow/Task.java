package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.entry.KeyRange;

/**
 * One key range of one pass. Tasks start, and are recorded, in the order of their numbers.
 *
 * @param partNumber {@link #SOURCE} for a range of source keys
 * @param from the frontier of the pass before the task
 * @param to the frontier of the pass after the task
 */
record Task(int number, Kind kind, int partNumber, Frontier from, Frontier to) {
    static final int SOURCE = -1;

    /** The names are part of the format. */
    enum Kind {
        /** Converts source rows to table files and sorted runs, and computes the digests that the parts must have. */
        SCAN,
        /** Computes only the digests, for source rows that were scanned before a {@link #RESET_VERIFICATION}. */
        RESCAN,
        /** Writes the table files of a part that the scan does not produce in key order. */
        LOAD,
        /** Computes the digest of a range of a part, and finds its duplicate keys. */
        READ_BACK,
        /** Discards all digests, because the files were copied to another node. */
        RESET_VERIFICATION,
        /** Declares all parts complete. Only 0.2.0 and 6b45cd6 record it, for a build that they took over from 0.1.0. */
        IMPORT_PARTS,
        /** Likewise declares all parts verified. */
        IMPORT_VERIFICATION
    }

    static Task readFrom(int number, ByteReader reader) {
        return new Task(
                number,
                Kind.valueOf(reader.readString()),
                reader.readInt(),
                Frontier.readFrom(reader),
                Frontier.readFrom(reader));
    }

    /** Returns the name of the manifest record of task {@code number}, which also starts the names of its files. */
    static String getName(int number) {
        return "task-" + number;
    }

    void writeTo(ByteWriter writer) {
        writer.writeString(kind.name());
        writer.writeInt(partNumber);
        from.writeTo(writer);
        to.writeTo(writer);
    }

    KeyRange getRange() {
        return to.getRangeFrom(from);
    }
}
