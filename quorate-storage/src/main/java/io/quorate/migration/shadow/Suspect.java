package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.util.Arrays;
import java.util.Objects;

/** A key that may be in conflict, until a check on current data says otherwise. */
record Suspect(Kind kind, int partNumber, byte[] key) {
    /** The names are part of the format. */
    enum Kind {
        /** The source primary key of a row that did not convert. */
        UNFIT,
        /** The unique columns of an entry. */
        DUPLICATE,
        /** A new primary key that a row gave up. If another row has it too, that row's entries were deleted. */
        VACATED
    }

    static Suspect forUnfitRow(byte[] sourceKey) {
        return new Suspect(Kind.UNFIT, 0, sourceKey);
    }

    static Suspect decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        return new Suspect(Kind.valueOf(reader.readString()), reader.readVarInt(), reader.readSizedBytes());
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter(key.length + 16);
        writer.writeString(kind.name());
        writer.writeVarInt(partNumber);
        writer.writeSizedBytes(key);
        return writer.toByteArray();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Suspect suspect
                && kind == suspect.kind
                && partNumber == suspect.partNumber
                && Arrays.equals(key, suspect.key);
    }

    @Override
    public int hashCode() {
        return Objects.hash(kind, partNumber, Arrays.hashCode(key));
    }
}
