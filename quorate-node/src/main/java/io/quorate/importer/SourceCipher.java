package io.quorate.importer;

import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.cluster.security.TokenCipher;
import io.quorate.importer.source.ImportException;

/** Encrypts the options of a source for the replicated state. Thread-safe. */
final class SourceCipher {
    private final TokenCipher cipher;

    SourceCipher(AdminTokens tokens) {
        cipher = new TokenCipher(tokens, "import source");
    }

    byte[] sealSource(SourceOptions source) {
        return cipher.sealSecret(ImportEntry.encodeRecord(source));
    }

    SourceOptions openSource(byte[] sealed) {
        return cipher.openSecret(sealed)
                .map(bytes -> ImportEntry.decodeRecord(bytes, SourceOptions.class))
                .orElseThrow(() -> new ImportException("the source options were encrypted with another admin token"));
    }

    boolean usesCurrentToken(byte[] sealed) {
        return cipher.usesCurrentToken(sealed);
    }
}
