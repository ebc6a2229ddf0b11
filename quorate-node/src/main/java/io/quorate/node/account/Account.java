package io.quorate.node.account;

import io.quorate.language.runtime.Role;
import io.quorate.mysql.auth.PasswordHash;
import io.quorate.mysql.auth.PasswordProof;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A SQL account.
 *
 * @param passwordHash the text form of a {@link PasswordHash}. The internal account has one for each accepted admin token, separated by spaces.
 */
public record Account(String user, Role role, String passwordHash) {
    static Account createBuiltIn(String user, List<String> secrets) {
        return new Account(
                user,
                Role.ADMIN,
                secrets.stream()
                        .map(secret ->
                                PasswordHash.fromGeneratedSecret(user, secret).formatText())
                        .collect(Collectors.joining(" ")));
    }

    /** See {@link PasswordHash#verifyProof}. */
    Optional<byte[]> verifyProof(PasswordProof proof) {
        return Arrays.stream(passwordHash.split(" ", -1))
                .flatMap(text -> PasswordHash.parseText(text).verifyProof(proof).stream())
                .findFirst();
    }

    @Override
    public String toString() {
        return "Account[user=%s, role=%s]".formatted(user, role);
    }
}
