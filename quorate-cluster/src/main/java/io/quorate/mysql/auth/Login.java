package io.quorate.mysql.auth;

/**
 * Who a client claims to be, and the session that it asks for.
 *
 * @param host the client's IP address
 * @param database the initial database, or empty
 */
public record Login(int connectionId, String user, String host, String database, int capabilities, int collationId) {
    public Login withUser(String newUser) {
        return new Login(connectionId, newUser, host, database, capabilities, collationId);
    }
}
