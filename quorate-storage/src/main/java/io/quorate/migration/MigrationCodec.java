package io.quorate.migration;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.ForeignKeyMode;
import io.quorate.schema.TableDefinition;
import io.quorate.store.payload.StoreException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;

/**
 * The binary form of a migration's metadata record and of the parts that log entries share with it. The extended form,
 * version 2, is written only for values that version 1 cannot hold, which exist only from group version 2 on.
 */
final class MigrationCodec {
    private static final int FORMAT_VERSION = 2;
    private static final int QUEUED = 1;
    private static final int RUNNING = 2;
    private static final int COMPLETED = 3;
    private static final int ROLLED_BACK = 4;

    private MigrationCodec() {}

    static byte[] encodeMigration(Migration migration) {
        ByteWriter writer = new ByteWriter();
        boolean extended = migration.wasPostponed()
                || !migration.attachedIds().isEmpty()
                || (migration.stage() instanceof Stage.Completed completed && completed.copiedRowCount() != 0)
                || migration
                        .findPlan()
                        .filter(MigrationCodec::needsExtendedForm)
                        .isPresent();
        writer.writeByte(extended ? FORMAT_VERSION : 1);
        writeSpec(migration.spec(), writer);
        writer.writeVarInt(migration.attempt());
        writer.writeVarLong(migration.attemptIndex());
        writeTime(migration.submittedAt(), writer);
        writeControls(migration.controls(), writer);
        writeStage(migration.stage(), extended, writer);
        if (extended) {
            writer.writeBoolean(migration.wasPostponed());
            writer.writeList(migration.attachedIds(), writer::writeString);
        }
        return writer.toByteArray();
    }

    static Migration decodeMigration(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        reader.checkFormatVersion("migration record", FORMAT_VERSION);
        boolean extended = bytes[0] == FORMAT_VERSION;
        return new Migration(
                readSpec(reader),
                reader.readVarInt(),
                reader.readVarLong(),
                readTime(reader),
                readControls(reader),
                readStage(reader, extended),
                extended && reader.readBoolean(),
                extended ? reader.readList(reader::readString) : List.of());
    }

    private static void writeStage(Stage stage, boolean extended, ByteWriter writer) {
        switch (stage) {
            case Stage.Queued _ -> writer.writeByte(QUEUED);
            case Stage.Running running -> {
                writer.writeByte(RUNNING);
                writeRunning(running, extended, writer);
            }
            case Stage.Completed completed -> {
                writeFinished(COMPLETED, completed, writer);
                writeRunning(
                        new Stage.Running(
                                completed.build().buildId(), completed.build().plan()),
                        extended,
                        writer);
                writer.writeVarLong(completed.schemaVersion());
                writer.writeList(completed.leftOutNodes(), writer::writeString);
                if (extended) {
                    writer.writeVarLong(completed.copiedRowCount());
                }
            }
            case Stage.RolledBack rolledBack -> {
                writeFinished(ROLLED_BACK, rolledBack, writer);
                writer.writeVarInt(rolledBack.code().getNumber());
                writer.writeString(rolledBack.reason());
            }
        }
    }

    private static void writeFinished(int tag, Stage.Finished stage, ByteWriter writer) {
        writer.writeByte(tag);
        writer.writeVarLong(stage.logIndex());
        writeTime(stage.time(), writer);
    }

    private static Stage readStage(ByteReader reader, boolean extended) {
        int tag = reader.readByte();
        return switch (tag) {
            case QUEUED -> new Stage.Queued();
            case RUNNING -> readRunning(reader, extended);
            case COMPLETED ->
                new Stage.Completed(
                        reader.readVarLong(),
                        readTime(reader),
                        readRunning(reader, extended),
                        reader.readVarLong(),
                        reader.readList(reader::readString),
                        extended ? reader.readVarLong() : 0);
            case ROLLED_BACK ->
                new Stage.RolledBack(
                        reader.readVarLong(),
                        readTime(reader),
                        ErrorCode.fromNumber(reader.readVarInt()),
                        reader.readString());
            default -> throw new StoreException("unknown migration stage " + tag);
        };
    }

    private static void writeRunning(Stage.Running running, boolean extended, ByteWriter writer) {
        writer.writeVarLong(running.buildId());
        writePlan(running.plan(), extended, writer);
    }

    private static Stage.Running readRunning(ByteReader reader, boolean extended) {
        return new Stage.Running(reader.readVarLong(), readPlan(reader, extended));
    }

    static void writeSpec(MigrationSpec spec, ByteWriter writer) {
        writer.writeString(spec.id());
        writer.writeVarLong(spec.tableId());
        writer.writeString(spec.database());
        writer.writeString(spec.table());
        writer.writeString(spec.statement());
        writer.writeString(spec.defaultDatabase());
        writer.writeString(spec.zone().getId());
        writer.writeBoolean(spec.revertedId() != null);
        if (spec.revertedId() != null) {
            writer.writeString(spec.revertedId());
        }
        // Before group version 4 the mode's and the policy's codes are 0, so this byte is a boolean.
        writer.writeByte((spec.foreignKeyMode().getCode() << 3)
                | (spec.dataLossPolicy().getCode() << 1)
                | (spec.waitOnConflict() ? 1 : 0));
    }

    static MigrationSpec readSpec(ByteReader reader) {
        String id = reader.readString();
        long tableId = reader.readVarLong();
        String database = reader.readString();
        String table = reader.readString();
        String statement = reader.readString();
        String defaultDatabase = reader.readString();
        ZoneId zone = ZoneId.of(reader.readString());
        String revertedId = reader.readBoolean() ? reader.readString() : null;
        int options = reader.readByte();
        return new MigrationSpec(
                id,
                tableId,
                database,
                table,
                statement,
                defaultDatabase,
                zone,
                revertedId,
                (options & 1) != 0,
                DataLossPolicy.fromCode((options >> 1) & 3),
                ForeignKeyMode.fromCode(options >> 3));
    }

    static void writeControls(Controls controls, ByteWriter writer) {
        writer.writeBoolean(controls.paused());
        writer.writeVarLong(controls.maxRowsPerSecond());
        writer.writeBoolean(controls.postponeCutOver());
    }

    static Controls readControls(ByteReader reader) {
        return new Controls(reader.readBoolean(), reader.readVarLong(), reader.readBoolean());
    }

    static boolean needsExtendedForm(MigrationPlan plan) {
        return !plan.rules().isEmpty();
    }

    static void writePlan(MigrationPlan plan, boolean extended, ByteWriter writer) {
        writer.writeVarLong(plan.layoutVersion());
        DefinitionCodec.writeTable(plan.source(), writer);
        DefinitionCodec.writeTable(plan.target(), writer);
        writer.writeVarLong(plan.autoIncrement());
        if (extended) {
            writer.writeList(plan.rules().stream().map(Enum::name).sorted().toList(), writer::writeString);
        }
        if (plan.hasRule(MigrationPlan.Rule.OVERTAKEN)) {
            writer.writeVarInt(plan.firstLaterColumnId());
        }
    }

    static MigrationPlan readPlan(ByteReader reader, boolean extended) {
        long layoutVersion = reader.readVarLong();
        TableDefinition source = DefinitionCodec.readTable(reader);
        TableDefinition target = DefinitionCodec.readTable(reader);
        long autoIncrement = reader.readVarLong();
        Set<MigrationPlan.Rule> rules = extended
                ? Set.copyOf(reader.readList(() -> MigrationPlan.Rule.valueOf(reader.readString())))
                : Set.of();
        int firstLaterColumnId = rules.contains(MigrationPlan.Rule.OVERTAKEN) ? reader.readVarInt() : 0;
        return new MigrationPlan(layoutVersion, source, target, autoIncrement, rules, firstLaterColumnId);
    }

    static void writeTime(Instant time, ByteWriter writer) {
        writer.writeVarLong(time.toEpochMilli());
    }

    static Instant readTime(ByteReader reader) {
        return Instant.ofEpochMilli(reader.readVarLong());
    }
}
