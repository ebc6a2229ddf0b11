package io.quorate.cluster.security;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces the admin token in a credentials directory: accept the new token, send it, and stop accepting the old one.
 * Every process must load one step before the next. The new token is kept in a file, so that a rotation can be resumed.
 */
public final class TokenRotation {
    private final Credentials credentials;
    private final Path pendingFile;

    public TokenRotation(Credentials credentials) {
        this.credentials = credentials;
        pendingFile = credentials.directory().resolve("pending-admin-token");
    }

    public boolean isInProgress() {
        return Files.exists(pendingFile);
    }

    /** Takes the next step, or the first one of a new rotation. */
    public void advanceRotation() {
        if (!isInProgress()) {
            AtomicFiles.writePrivateFile(pendingFile, Credentials.generateSecret() + "\n");
        }
        String newToken = Credentials.readValue(pendingFile);
        AdminTokens tokens = credentials.adminTokens();
        if (!tokens.listAcceptedTokens().contains(newToken)) {
            writeTokenFile(AdminTokens.ACCEPTED_FILE, tokens.getCurrentToken() + "\n" + newToken);
        } else if (!tokens.getCurrentToken().equals(newToken)) {
            writeTokenFile(AdminTokens.CURRENT_FILE, newToken);
        } else if (tokens.listAcceptedTokens().size() > 1) {
            writeTokenFile(AdminTokens.ACCEPTED_FILE, newToken);
        } else {
            deletePendingFile();
        }
        tokens.reloadTokens();
    }

    /** Returns the files that every host needs after each step. */
    public List<Path> listTokenFiles() {
        return Stream.of(AdminTokens.ACCEPTED_FILE, AdminTokens.CURRENT_FILE)
                .map(credentials.directory()::resolve)
                .filter(Files::exists)
                .toList();
    }

    private void writeTokenFile(String name, String content) {
        AtomicFiles.writePrivateFile(credentials.directory().resolve(name), content + "\n");
    }

    private void deletePendingFile() {
        try {
            Files.delete(pendingFile);
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot delete " + pendingFile, e);
        }
    }
}
