package io.quorate.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * The admin token that this process sends, and those that it accepts. They differ only during a rotation, each step of
 * which changes one file, so that processes one step apart still accept each other. Thread-safe.
 */
public final class AdminTokens {
    static final String CURRENT_FILE = "admin-token";
    static final String ACCEPTED_FILE = "accepted-admin-tokens";
    private static final int FINGERPRINT_BYTES = 8;

    /** Identifies the tokens of a process without revealing them. */
    public record Fingerprints(String current, List<String> accepted) {}

    private final Path directory;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    /** The first token is the current one. */
    private volatile List<String> tokens;

    public AdminTokens(Path directory, List<String> tokens) {
        this.directory = directory;
        this.tokens = tokens;
    }

    static AdminTokens read(Path directory) {
        return new AdminTokens(directory, readTokens(directory));
    }

    public String getCurrentToken() {
        return tokens.getFirst();
    }

    public List<String> listAcceptedTokens() {
        return tokens;
    }

    public Fingerprints computeFingerprints() {
        List<String> fingerprints =
                tokens.stream().map(AdminTokens::computeFingerprint).toList();
        return new Fingerprints(
                fingerprints.getFirst(), fingerprints.stream().sorted().toList());
    }

    /** Reads the files again. If that throws, the previous tokens stay in use. */
    public synchronized void reloadTokens() {
        List<String> loaded = readTokens(directory);
        if (!loaded.equals(tokens)) {
            tokens = loaded;
            listeners.forEach(Runnable::run);
        }
    }

    /** Calls {@code listener} after each reload that changes the tokens. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    private static List<String> readTokens(Path directory) {
        return Stream.concat(
                        Stream.of(Credentials.readValue(directory.resolve(CURRENT_FILE))),
                        readAcceptedFile(directory).stream())
                .distinct()
                .toList();
    }

    private static List<String> readAcceptedFile(Path directory) {
        Path file = directory.resolve(ACCEPTED_FILE);
        return Files.exists(file) ? List.of(Credentials.readValue(file).split("\\s+", -1)) : List.of();
    }

    private static String computeFingerprint(String token) {
        try {
            return HexFormat.of()
                    .formatHex(
                            MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)), 0, FINGERPRINT_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK has no SHA-256", e);
        }
    }
}
