package io.quorate.migration.shadow;

import io.quorate.platform.FileAccess;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.codec.ValueCheck;
import java.nio.file.Path;
import java.time.ZoneId;

/** One task, with everything that a worker process needs to run it. */
record WorkerRequest(
        ShadowPlan plan,
        BuildLimits limits,
        Path directory,
        FileAccess access,
        int rangeBytes,
        Task task,
        long logIndex,
        double rowsPerEntry,
        WorkerInput input) {
    static WorkerRequest decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        ShadowPlan plan = new ShadowPlan(
                reader.readLong(),
                DefinitionCodec.readTable(reader),
                DefinitionCodec.readTable(reader),
                ZoneId.of(reader.readString()),
                ValueCheck.valueOf(reader.readString()),
                ConversionVersion.valueOf(reader.readString()));
        // A task uses only these three limits.
        BuildLimits limits = new BuildLimits(0, reader.readLong(), reader.readLong(), 0, 0, reader.readInt(), 0, 0);
        Path directory = Path.of(reader.readString());
        return new WorkerRequest(
                plan,
                limits,
                directory,
                FileAccess.valueOf(reader.readString()),
                reader.readInt(),
                Task.readFrom(reader.readInt(), reader),
                reader.readLong(),
                Double.longBitsToDouble(reader.readLong()),
                WorkerInput.readFrom(reader, directory));
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeLong(plan.migrationId());
        DefinitionCodec.writeTable(plan.source(), writer);
        DefinitionCodec.writeTable(plan.target(), writer);
        writer.writeString(plan.zone().getId());
        writer.writeString(plan.valueCheck().name());
        writer.writeString(plan.conversionVersion().name());
        writer.writeLong(limits.maxFileBytes());
        writer.writeLong(limits.sortBufferBytes());
        writer.writeInt(limits.maxTaskSuspects());
        writer.writeString(directory.toAbsolutePath().toString());
        writer.writeString(access.name());
        writer.writeInt(rangeBytes);
        writer.writeInt(task.number());
        task.writeTo(writer);
        writer.writeLong(logIndex);
        writer.writeLong(Double.doubleToLongBits(rowsPerEntry));
        input.writeTo(writer);
        return writer.toByteArray();
    }
}
