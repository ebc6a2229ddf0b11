package io.quorate.mysql.relay;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PayloadReader;
import io.quorate.mysql.auth.AuthenticationPlugin;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordProof;
import io.quorate.mysql.relay.RelayMessage.Activity;
import io.quorate.mysql.relay.RelayMessage.Attach;
import io.quorate.mysql.relay.RelayMessage.Attached;
import io.quorate.mysql.relay.RelayMessage.Detach;
import io.quorate.mysql.relay.RelayMessage.GroupIdentity;
import io.quorate.mysql.relay.RelayMessage.NodeIdentity;
import io.quorate.mysql.relay.RelayMessage.NodeState;
import io.quorate.mysql.relay.RelayMessage.Refusal;
import io.quorate.mysql.relay.RelayMessage.Request;
import io.quorate.mysql.relay.RelayMessage.Response;
import io.quorate.mysql.relay.RelayMessage.ResponsePart;
import io.quorate.mysql.relay.RelayMessage.Watch;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes each {@link RelayMessage} as one packet. The first message of a stream has the format version. */
public final class RelayCodec {
    private static final String FORMAT_NAME = "router protocol";
    private static final int FORMAT_VERSION = 1;
    private static final String PROOF_PLUGIN = AuthenticationPlugin.NATIVE_PASSWORD.getProtocolName();

    // These type codes are above those of all MySQL commands.
    private static final int WATCH = 0x80;
    private static final int NODE_STATE = 0x81;
    private static final int ATTACH = 0x82;
    private static final int ATTACHED = 0x83;
    private static final int DETACH = 0x84;
    private static final int REQUEST = 0x85;
    private static final int RESPONSE_PART = 0x86;
    private static final int RESPONSE = 0x87;
    private static final int REFUSAL = 0x88;

    /** A request that is not executable. */
    private static final int OUTCOME_REQUEST = 0x89;

    /** An attachment for which {@link Attach#isIdle} holds. */
    private static final int IDLE_ATTACH = 0x8A;

    private static final int ACTIVITY = 0x8B;

    private RelayCodec() {}

    public static byte[] encodeMessage(RelayMessage message) {
        ByteWriter out = new ByteWriter();
        switch (message) {
            case Watch _ -> out.writeBytes(new byte[] {(byte) WATCH, FORMAT_VERSION});
            case NodeState state -> writeNodeState(state, out);
            case Attach attach -> writeAttach(attach, out);
            case Attached attached -> {
                out.writeByte(ATTACHED);
                out.writeString(attached.certificateSignature());
                writeSessionState(attached.update(), out);
            }
            case Detach _ -> out.writeByte(DETACH);
            case Request request -> writeRequest(request, out);
            case Activity activity -> {
                out.writeByte(ACTIVITY);
                out.writeBoolean(activity.computing());
            }
            case ResponsePart part -> {
                out.writeByte(RESPONSE_PART);
                out.writeVarInt(part.packets().length);
            }
            case Response response -> writeResponse(response, out);
            case Refusal refusal -> {
                out.writeByte(REFUSAL);
                out.writeString(refusal.reason());
            }
        }
        return Packet.encodeFrames(out.toByteArray(), getRelayedBytes(message));
    }

    /** Decodes {@code packet}, or throws error 1835. */
    public static RelayMessage decodeMessage(Packet packet) {
        ByteReader in = new ByteReader(packet.payload());
        try {
            return switch (in.readByte()) {
                case WATCH -> {
                    in.checkFormatVersion(FORMAT_NAME, FORMAT_VERSION);
                    yield new Watch();
                }
                case NODE_STATE ->
                    new NodeState(
                            in.readVarLong(),
                            in.readBoolean(),
                            in.readVarLong(),
                            in.readVarLong(),
                            readMap(in, in::readString, in::readString),
                            in.hasRemaining()
                                    ? new NodeIdentity(readGroup(in), in.readVarLong(), readOptionalString(in))
                                    : null,
                            in.hasRemaining() && in.readBoolean());
                case ATTACH, IDLE_ATTACH -> readAttach(in);
                case ATTACHED -> new Attached(in.readString(), readSessionState(in));
                case DETACH -> new Detach();
                case REQUEST, OUTCOME_REQUEST ->
                    new Request(
                            in.readVarLong(),
                            in.readLong(),
                            in.readVarInt(),
                            readCommand(in),
                            packet.getType() == REQUEST);
                case ACTIVITY -> new Activity(in.readBoolean());
                case RESPONSE_PART -> new ResponsePart(in.readSizedBytes());
                case RESPONSE ->
                    new Response(readSessionState(in), in.readVarInt(), in.readByte(), in.readSizedBytes());
                case REFUSAL -> new Refusal(in.readString());
                default -> throw new IllegalArgumentException("unknown router message type=" + packet.getType());
            };
        } catch (IllegalArgumentException e) {
            throw PayloadReader.createMalformedError(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the bytes that end {@code message}. They can be large, so they are copied only once. */
    private static byte[] getRelayedBytes(RelayMessage message) {
        return switch (message) {
            case Request request -> request.command().payload();
            case ResponsePart part -> part.packets();
            case Response response -> response.packets();
            default -> new byte[0];
        };
    }

    private static void writeNodeState(NodeState state, ByteWriter out) {
        out.writeByte(NODE_STATE);
        out.writeVarLong(state.writableEpoch());
        out.writeBoolean(state.servingReads());
        out.writeVarLong(state.appliedIndex());
        out.writeVarLong(state.applyLagMillis());
        out.writeList(state.members().entrySet(), member -> {
            out.writeString(member.getKey());
            out.writeString(member.getValue());
        });
        NodeIdentity identity = state.identity();
        if (identity != null) {
            writeGroup(identity.group(), out);
            out.writeVarLong(identity.epoch());
            out.writeString(Objects.requireNonNullElse(identity.namedGeneration(), ""));
            out.writeBoolean(state.isBusy());
        }
    }

    private static void writeGroup(GroupIdentity group, ByteWriter out) {
        out.writeString(group.name());
        out.writeString(Objects.requireNonNullElse(group.id(), ""));
    }

    private static GroupIdentity readGroup(ByteReader in) {
        return new GroupIdentity(in.readString(), readOptionalString(in));
    }

    private static @Nullable String readOptionalString(ByteReader in) {
        String text = in.readString();
        return text.isEmpty() ? null : text;
    }

    private static void writeRequest(Request request, ByteWriter out) {
        out.writeByte(request.executable() ? REQUEST : OUTCOME_REQUEST);
        out.writeVarLong(request.sequence());
        out.writeLong(request.retryAfterIndex());
        out.writeVarInt(request.statementOffset());
        out.writeByte(request.command().nextSequenceId());
        out.writeVarInt(request.command().payload().length);
    }

    private static Packet readCommand(ByteReader in) {
        int nextSequenceId = in.readByte();
        return new Packet(in.readSizedBytes(), nextSequenceId);
    }

    private static void writeResponse(Response response, ByteWriter out) {
        out.writeByte(RESPONSE);
        writeSessionState(response.update(), out);
        out.writeVarInt(response.nextStatementOffset());
        out.writeByte(response.nextSequenceId());
        out.writeVarInt(response.packets().length);
    }

    private static void writeAttach(Attach attach, ByteWriter out) {
        out.writeBytes(new byte[] {(byte) (attach.isIdle() ? IDLE_ATTACH : ATTACH), FORMAT_VERSION});
        out.writeLong(attach.sessionId());
        out.writeVarInt(attach.generation());
        out.writeVarLong(attach.epoch());
        writeLogin(attach.login(), out);
        writeProof(attach.proof(), out);
        writeSessionState(attach.state(), out);
        out.writeVarLong(attach.idleMillis());
        // A node of release 0.2.0 sends no Activity without this flag, and ignores the group.
        out.writeBoolean(true);
        if (attach.group() != null) {
            writeGroup(attach.group(), out);
        }
    }

    private static Attach readAttach(ByteReader in) {
        in.checkFormatVersion(FORMAT_NAME, FORMAT_VERSION);
        return new Attach(
                in.readLong(),
                in.readVarInt(),
                in.readVarLong(),
                readLogin(in),
                readProof(in),
                readSessionState(in),
                in.readVarLong(),
                in.readBoolean() && in.hasRemaining() ? readGroup(in) : null);
    }

    private static void writeLogin(Login login, ByteWriter out) {
        out.writeInt(login.connectionId());
        out.writeString(login.user());
        out.writeString(login.host());
        out.writeString(login.database());
        out.writeInt(login.capabilities());
        out.writeShort(login.collationId());
    }

    private static Login readLogin(ByteReader in) {
        return new Login(in.readInt(), in.readString(), in.readString(), in.readString(), in.readInt(), in.readShort());
    }

    private static void writeProof(PasswordProof proof, ByteWriter out) {
        out.writeString(PROOF_PLUGIN);
        out.writeSizedBytes(proof.nonce());
        out.writeSizedBytes(proof.nonceResponse());
        out.writeSizedBytes(proof.response());
        out.writeSizedBytes(proof.serverCertificate());
    }

    private static PasswordProof readProof(ByteReader in) {
        if (!in.readString().equals(PROOF_PLUGIN)) {
            throw new IllegalArgumentException("unknown authentication plugin, expected " + PROOF_PLUGIN);
        }
        return new PasswordProof(in.readSizedBytes(), in.readSizedBytes(), in.readSizedBytes(), in.readSizedBytes());
    }

    private static void writeSessionState(SessionState state, ByteWriter out) {
        out.writeBoolean(state.inTransaction());
        out.writeBoolean(state.holdsResources());
        out.writeLong(state.lastInsertId());
        out.writeVarLong(state.observedIndex());
        out.writeList(state.entries().entrySet(), entry -> {
            out.writeLong(entry.getKey());
            out.writeSizedBytes(entry.getValue());
        });
    }

    private static SessionState readSessionState(ByteReader in) {
        return new SessionState(
                in.readBoolean(),
                in.readBoolean(),
                in.readLong(),
                in.readVarLong(),
                readMap(in, in::readLong, in::readSizedBytes));
    }

    private static <K, V> Map<K, V> readMap(ByteReader in, Supplier<K> keyReader, Supplier<V> valueReader) {
        Map<K, V> map = new HashMap<>();
        for (int remaining = in.readVarInt(); remaining > 0; remaining--) {
            map.put(keyReader.get(), valueReader.get());
        }
        return map;
    }
}
