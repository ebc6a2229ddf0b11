package io.quorate.migration;

import static io.quorate.migration.MigrationCodec.readControls;
import static io.quorate.migration.MigrationCodec.readPlan;
import static io.quorate.migration.MigrationCodec.readSpec;
import static io.quorate.migration.MigrationCodec.readTime;
import static io.quorate.migration.MigrationCodec.writeControls;
import static io.quorate.migration.MigrationCodec.writePlan;
import static io.quorate.migration.MigrationCodec.writeSpec;
import static io.quorate.migration.MigrationCodec.writeTime;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.migration.MigrationEntry.Control;
import io.quorate.migration.MigrationEntry.CutOver;
import io.quorate.migration.MigrationEntry.Prepare;
import io.quorate.migration.MigrationEntry.Retry;
import io.quorate.migration.MigrationEntry.Rollback;
import io.quorate.migration.MigrationEntry.Start;
import io.quorate.migration.MigrationEntry.Submit;
import io.quorate.schema.DefinitionCodec;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.StoreException;

/** The log payload of a {@link MigrationEntry}. */
final class MigrationEntryCodec {
    private static final int SUBMIT = 1;
    private static final int START = 2;
    private static final int CONTROL = 3;
    private static final int RETRY = 4;
    private static final int CUT_OVER = 5;
    private static final int ROLLBACK = 6;
    private static final int PREPARE = 7;
    private static final int ATTACH = 8;
    /** Precedes the tag of an entry whose plan has the extended form, a cut-over with a row count, or a retry with a policy. */
    private static final int EXTENDED = 9;

    private static final int NUMBERING_CHECKPOINT = 10;
    private static final int REQUEUE = 20;
    private static final int FENCE = 11;
    private static final int FENCED = 12;
    private static final int OVERTAKE = 13;

    private MigrationEntryCodec() {}

    static byte[] encodeEntry(MigrationEntry entry) {
        ByteWriter writer = PayloadKind.MIGRATION.startPayload();
        writeEntry(entry, writer);
        return writer.toByteArray();
    }

    private static void writeEntry(MigrationEntry entry, ByteWriter writer) {
        boolean extended =
                entry.findPlan().filter(MigrationCodec::needsExtendedForm).isPresent()
                        || (entry instanceof CutOver cutOver && cutOver.copiedRowCount() != 0)
                        || (entry instanceof Retry retry && retry.dataLossPolicy() != DataLossPolicy.DEFAULT);
        if (extended) {
            writer.writeByte(EXTENDED);
        }
        switch (entry) {
            case Submit submit -> writeSubmit(submit, extended, writer);
            case MigrationEntry.Overtake overtake -> {
                writer.writeByte(OVERTAKE);
                writeEntry(overtake.submission(), writer);
                writer.writeVarLong(overtake.buildId());
                DefinitionCodec.writeTable(overtake.laterTarget(), writer);
            }
            case MigrationEntry.Attach attach -> {
                writeHeader(ATTACH, attach.id(), writer);
                writer.writeString(attach.statementId());
            }
            case MigrationEntry.NumberingCheckpoint checkpoint -> {
                writeHeader(NUMBERING_CHECKPOINT, checkpoint.id(), writer);
                writer.writeVarInt(checkpoint.attempt());
                writer.writeSizedBytes(checkpoint.nextKey());
            }
            case Prepare prepare -> {
                writeHeader(PREPARE, prepare.id(), writer);
                writePlan(prepare.plan(), extended, writer);
            }
            case Start start -> {
                writeHeader(START, start.id(), writer);
                writePlan(start.plan(), extended, writer);
            }
            case MigrationEntry.Requeue requeue -> {
                writeHeader(REQUEUE, requeue.id(), writer);
                writer.writeVarLong(requeue.buildId());
            }
            case Control control -> {
                writeHeader(CONTROL, control.id(), writer);
                writer.writeString(control.action().name());
                writer.writeVarLong(control.maxRowsPerSecond());
            }
            case Retry retry -> {
                writeHeader(RETRY, retry.id(), writer);
                writer.writeVarInt(retry.attempt());
                writeTime(retry.time(), writer);
                if (extended) {
                    writer.writeByte(retry.dataLossPolicy().getCode());
                }
            }
            case CutOver cutOver -> {
                writeHeader(CUT_OVER, cutOver.id(), writer);
                writer.writeVarLong(cutOver.buildId());
                writeTime(cutOver.time(), writer);
                writer.writeList(cutOver.leftOutNodes(), writer::writeString);
                if (extended) {
                    writer.writeVarLong(cutOver.copiedRowCount());
                }
            }
            case Rollback rollback -> {
                writeHeader(ROLLBACK, rollback.id(), writer);
                writer.writeVarInt(rollback.attempt());
                writeTime(rollback.time(), writer);
                writer.writeVarInt(rollback.code().getNumber());
                writer.writeString(rollback.reason());
            }
            case MigrationEntry.Fence fence -> {
                writeHeader(FENCE, fence.id(), writer);
                writer.writeVarLong(fence.revision());
            }
            case MigrationEntry.Fenced fenced -> {
                writeHeader(FENCED, fenced.id(), writer);
                writer.writeVarLong(fenced.revision());
                writeEntry(fenced.entry(), writer);
            }
        }
    }

    private static void writeHeader(int tag, String id, ByteWriter writer) {
        writer.writeByte(tag);
        writer.writeString(id);
    }

    private static void writeSubmit(Submit submit, boolean extended, ByteWriter writer) {
        writer.writeByte(SUBMIT);
        writeSpec(submit.spec(), writer);
        writeControls(submit.controls(), writer);
        writeTime(submit.time(), writer);
        writer.writeBoolean(submit.plan() != null);
        if (submit.plan() != null) {
            writePlan(submit.plan(), extended, writer);
        }
    }

    static MigrationEntry decodeEntry(ByteReader body) {
        int firstByte = body.readByte();
        boolean extended = firstByte == EXTENDED;
        int tag = extended ? body.readByte() : firstByte;
        return switch (tag) {
            case ATTACH -> new MigrationEntry.Attach(body.readString(), body.readString());
            case SUBMIT ->
                new Submit(
                        readSpec(body),
                        readControls(body),
                        readTime(body),
                        body.readBoolean() ? readPlan(body, extended) : null);
            case NUMBERING_CHECKPOINT ->
                new MigrationEntry.NumberingCheckpoint(body.readString(), body.readVarInt(), body.readSizedBytes());
            case OVERTAKE ->
                new MigrationEntry.Overtake(
                        (Submit) decodeEntry(body), body.readVarLong(), DefinitionCodec.readTable(body));
            case PREPARE -> new Prepare(body.readString(), readPlan(body, extended));
            case START -> new Start(body.readString(), readPlan(body, extended));
            case REQUEUE -> new MigrationEntry.Requeue(body.readString(), body.readVarLong());
            case CONTROL ->
                new Control(body.readString(), Controls.Action.valueOf(body.readString()), body.readVarLong());
            case RETRY ->
                new Retry(
                        body.readString(),
                        body.readVarInt(),
                        readTime(body),
                        extended ? DataLossPolicy.fromCode(body.readByte()) : DataLossPolicy.DEFAULT);
            case CUT_OVER ->
                new CutOver(
                        body.readString(),
                        body.readVarLong(),
                        readTime(body),
                        body.readList(body::readString),
                        extended ? body.readVarLong() : 0);
            case ROLLBACK ->
                new Rollback(
                        body.readString(),
                        body.readVarInt(),
                        readTime(body),
                        ErrorCode.fromNumber(body.readVarInt()),
                        body.readString());
            case FENCE -> new MigrationEntry.Fence(body.readString(), body.readVarLong());
            case FENCED -> new MigrationEntry.Fenced(body.readString(), body.readVarLong(), decodeEntry(body));
            default -> throw new StoreException("unknown migration entry " + tag + "; upgrade this node");
        };
    }
}
