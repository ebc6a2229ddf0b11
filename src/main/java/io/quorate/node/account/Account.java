package io.quorate.node.account;

import io.quorate.mysql.auth.PasswordVerifier;
import io.quorate.sql.Role;

/** A SQL account; {@code passwordHashes} is the text of a {@link PasswordVerifier}. */
public record Account(String user, Role role, String passwordHashes) {
    static Account createAdmin(String user, String password) {
        return new Account(
                user, Role.ADMIN, PasswordVerifier.fromPassword(password).formatHashes());
    }

    public PasswordVerifier getVerifier() {
        return PasswordVerifier.parseHashes(passwordHashes);
    }

    @Override
    public String toString() {
        return "Account[user=%s, role=%s]".formatted(user, role);
    }
}
