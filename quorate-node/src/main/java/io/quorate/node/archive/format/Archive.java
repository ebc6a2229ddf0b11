package io.quorate.node.archive.format;

import io.quorate.base.Aead;
import io.quorate.base.ByteWriter;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Json;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.node.archive.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The encrypted objects of one group. Each has its own key, which depends on a random salt and on its name, so a changed,
 * truncated or exchanged object fails its authentication. Methods block, are thread-safe, and throw {@link OperationException}.
 *
 * <p>An object is a version byte, a salt (16 bytes), a nonce (12), and AES-256-GCM ciphertext with its tag (16). Its key is
 * HKDF-SHA256 of the archive's key, with the version, the salt and the object's name as the context.
 */
public final class Archive implements AutoCloseable {
    /** The size of the parts of table files and of large entries. */
    public static final int PART_BYTES = 4 << 20;

    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 1 + 16;

    private final ObjectStore objects;
    private final byte[] key;
    private final Runnable writeGuard;

    /** {@code writeGuard} runs before each write, and refuses it by throwing. */
    public Archive(ArchiveAccess access, String group, Runnable writeGuard) {
        if (!access.key().matches("[0-9a-f]{64}")) {
            throw OperationException.ofInvalidInput("invalid archive key: expected 64 lower-case hexadecimal digits");
        }
        key = HexFormat.of().parseHex(access.key());
        objects = ObjectStore.open(access, group);
        this.writeGuard = writeGuard;
    }

    /** Proves that the archive can be written, and refuses one that has another key. */
    public void initialize() {
        if (hasDescriptor()) {
            checkDescriptor();
        }
        putEncrypted(ObjectStore.DESCRIPTOR_NAME, ByteBuffer.allocate(0));
    }

    public boolean hasDescriptor() {
        return objects.findObject(ObjectStore.DESCRIPTOR_NAME) != null;
    }

    /** Throws unless the archive exists and has this key. */
    public void checkDescriptor() {
        byte[] stored = objects.findObject(ObjectStore.DESCRIPTOR_NAME);
        if (stored == null) {
            throw OperationException.ofFailure(
                    "there is no archive at %s on this host; check the location, and that every host has mounted a directory"
                            .formatted(objects));
        }
        if (decrypt(ObjectStore.DESCRIPTOR_NAME, stored).isEmpty()) {
            throw OperationException.ofRefusal(
                    "the archive at %s has another key, or its descriptor is damaged; pass its key with --key-file"
                            .formatted(objects));
        }
    }

    public void writeObject(ObjectName name, ByteBuffer content) {
        putEncrypted(name.formatName(), content);
    }

    /** Writes an object whose name is all of its information. */
    public void writeMarker(ObjectName name) {
        writeObject(name, ByteBuffer.allocate(0));
    }

    /** Returns the duration of the timeline's last {@link #writeRetention}. */
    public Optional<Duration> findRetention(long groupId) {
        return new Timeline(groupId, listNames(ObjectName.Retention.formatDirectory(groupId))).findRetention();
    }

    /** Records that the timeline needs its objects for {@code duration}, in place of an earlier duration. */
    public void writeRetention(long groupId, Duration duration) {
        List<ObjectName> previous = listNames(ObjectName.Retention.formatDirectory(groupId));
        long startMicros = new Timeline(
                        groupId,
                        Stream.<ObjectName>concat(previous.stream(), listBases(groupId).stream())
                                .toList())
                .findStartMicros()
                .orElse(CommitTimes.toMicros(Instant.now()));
        ObjectName name = new ObjectName.Retention(groupId, startMicros, duration.toSeconds());
        writeMarker(name);
        deleteObjects(previous.stream().filter(other -> !other.equals(name)));
    }

    public void writeJson(ObjectName name, Object value) {
        writeObject(name, ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(value)));
    }

    private void putEncrypted(String name, ByteBuffer content) {
        writeGuard.run();
        byte[] header = Aead.generateRandomBytes(HEADER_BYTES);
        header[0] = FORMAT_VERSION;
        objects.putObject(name, createAead(name, header).encrypt(header, content));
    }

    public byte[] readObject(ObjectName name) {
        String text = name.formatName();
        byte[] stored = objects.findObject(text);
        if (stored == null) {
            throw OperationException.ofFailure("the archive is damaged: %s/%s is missing".formatted(objects, text));
        }
        return decrypt(text, stored)
                .orElseThrow(() ->
                        OperationException.ofFailure("the archive is damaged: %s/%s fails its authentication%s"
                                .formatted(
                                        objects,
                                        text,
                                        stored.length > 0 && stored[0] > FORMAT_VERSION
                                                ? ", or needs a newer release"
                                                : "")));
    }

    public <T> T readJson(ObjectName name, Class<T> type) {
        return Json.MAPPER.readValue(readObject(name), type);
    }

    /** Returns nothing for a missing or damaged object, and throws only if the archive is unreachable. */
    public <T> Optional<T> findIntactJson(ObjectName name, Class<T> type) {
        return Optional.ofNullable(objects.findObject(name.formatName()))
                .flatMap(stored -> decrypt(name.formatName(), stored))
                .map(content -> Json.MAPPER.readValue(content, type));
    }

    private Optional<byte[]> decrypt(String name, byte[] stored) {
        return createAead(name, Arrays.copyOf(stored, HEADER_BYTES)).decrypt(stored, HEADER_BYTES);
    }

    private Aead createAead(String name, byte[] header) {
        ByteWriter context = new ByteWriter();
        context.writeBytes(header);
        context.writeString(name);
        return new Aead(key, context.toByteArray());
    }

    /** Lists the whole archive, and returns the objects of each group id. */
    public List<Timeline> listTimelines() {
        return listNames("").stream().collect(Collectors.groupingBy(ObjectName::groupId)).entrySet().stream()
                .map(entry -> new Timeline(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingLong(Timeline::getLastTimeMicros))
                .toList();
    }

    /** Returns the base backups of one timeline, oldest first. */
    public List<ObjectName.Base> listBases(long groupId) {
        return new Timeline(groupId, listNames(ObjectName.Base.formatDirectory(groupId))).listBases();
    }

    public Set<ObjectName> listFileParts(long groupId) {
        return Set.copyOf(listNames(ObjectName.FilePart.formatDirectory(groupId)));
    }

    private List<ObjectName> listNames(String directory) {
        List<ObjectName> names = new ArrayList<>();
        objects.listObjects(
                directory,
                name -> Optional.ofNullable(ObjectName.parseName(name)).ifPresent(names::add));
        return names;
    }

    void deleteObjects(Stream<? extends ObjectName> names) {
        objects.deleteObjects(names.map(ObjectName::formatName).toList());
    }

    @Override
    public void close() {
        objects.close();
    }

    @Override
    public String toString() {
        return objects.toString();
    }
}
