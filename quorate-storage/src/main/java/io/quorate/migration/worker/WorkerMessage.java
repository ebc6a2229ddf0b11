package io.quorate.migration.worker;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.platform.IoBudget;
import java.io.IOException;
import java.nio.file.Path;

/** A message between a node and its worker. Both run the same build, so only {@link Hello} must keep its encoding. */
sealed interface WorkerMessage {
    /** The worker's first message. */
    record Hello(String buildId) implements WorkerMessage {}

    /** The worker answers each with {@link TaskDone} or {@link TaskFailed}, after which it leaves the directory alone. */
    @SuppressWarnings("ArrayRecordComponent")
    record RunTask(long taskId, byte[] job, byte[] input, Path outputDirectory) implements WorkerMessage {}

    record CancelTask(long taskId) implements WorkerMessage {}

    @SuppressWarnings("ArrayRecordComponent")
    record TaskDone(long taskId, byte[] result) implements WorkerMessage {}

    record TaskFailed(long taskId, String error) implements WorkerMessage {}

    /** The disk I/O of the worker since its previous report of that kind. */
    record Usage(IoBudget.Kind kind, long byteCount) implements WorkerMessage {}

    /** The answer to {@link Usage}: when such I/O may continue, and the largest request. */
    record Grant(IoBudget.Kind kind, long delayNanos, int requestBytes) implements WorkerMessage {}

    default void writeTo(ByteWriter writer) {
        writer.writeString(getClass().getSimpleName());
        switch (this) {
            case Hello(String buildId) -> writer.writeString(buildId);
            case RunTask(long taskId, byte[] job, byte[] input, Path outputDirectory) -> {
                writer.writeLong(taskId);
                writer.writeSizedBytes(job);
                writer.writeSizedBytes(input);
                writer.writeString(outputDirectory.toString());
            }
            case CancelTask(long taskId) -> writer.writeLong(taskId);
            case TaskDone(long taskId, byte[] result) -> {
                writer.writeLong(taskId);
                writer.writeSizedBytes(result);
            }
            case TaskFailed(long taskId, String error) -> {
                writer.writeLong(taskId);
                writer.writeString(error);
            }
            case Usage(IoBudget.Kind kind, long byteCount) -> {
                writer.writeString(kind.name());
                writer.writeLong(byteCount);
            }
            case Grant(IoBudget.Kind kind, long delayNanos, int requestBytes) -> {
                writer.writeString(kind.name());
                writer.writeLong(delayNanos);
                writer.writeInt(requestBytes);
            }
        }
    }

    static WorkerMessage readFrom(ByteReader reader) throws IOException {
        String type = reader.readString();
        return switch (type) {
            case "Hello" -> new Hello(reader.readString());
            case "RunTask" ->
                new RunTask(
                        reader.readLong(),
                        reader.readSizedBytes(),
                        reader.readSizedBytes(),
                        Path.of(reader.readString()));
            case "CancelTask" -> new CancelTask(reader.readLong());
            case "TaskDone" -> new TaskDone(reader.readLong(), reader.readSizedBytes());
            case "TaskFailed" -> new TaskFailed(reader.readLong(), reader.readString());
            case "Usage" -> new Usage(IoBudget.Kind.valueOf(reader.readString()), reader.readLong());
            case "Grant" -> new Grant(IoBudget.Kind.valueOf(reader.readString()), reader.readLong(), reader.readInt());
            default -> throw new IOException("unknown message type '" + type + "'");
        };
    }
}
