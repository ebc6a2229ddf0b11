package io.quorate.node.account;

import io.quorate.mysql.auth.PasswordHash;
import io.quorate.sql.Role;

/** A SQL account; {@code passwordHash} is the text form of a {@link PasswordHash}. */
public record Account(String user, Role role, String passwordHash) {
    static Account createBuiltIn(String user, String secret) {
        return new Account(
                user, Role.ADMIN, PasswordHash.fromGeneratedSecret(user, secret).formatText());
    }

    @Override
    public String toString() {
        return "Account[user=%s, role=%s]".formatted(user, role);
    }
}
