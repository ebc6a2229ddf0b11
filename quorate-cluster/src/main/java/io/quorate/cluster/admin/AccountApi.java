package io.quorate.cluster.admin;

import java.util.Map;

/** The admin API for the SQL accounts of one group, served by its primary. */
public final class AccountApi {
    /** Succeeds without a change if the same account exists with the same role and password. */
    public static final Endpoint<NewAccount, Empty> ADD =
            Endpoint.ofCommand("account/add", NewAccount.class, Empty.class);

    public static final Endpoint<NewPassword, Empty> SET_PASSWORD =
            Endpoint.ofCommand("account/set-password", NewPassword.class, Empty.class);
    public static final Endpoint<AccountName, Empty> REMOVE =
            Endpoint.ofCommand("account/remove", AccountName.class, Empty.class);
    public static final Endpoint<Empty, AccountList> LIST =
            Endpoint.ofQuery("account/list", Empty.class, AccountList.class);

    private AccountApi() {}

    public enum AccountRole {
        READER,
        REPLICATION,
        WRITER,
        ADMIN
    }

    /** A password in transit to the primary, which stores only its hash. */
    public record Password(String text) {
        @Override
        public String toString() {
            return "Password[redacted]";
        }
    }

    public record NewAccount(String user, AccountRole role, Password password) {}

    public record NewPassword(String user, Password password) {}

    public record AccountName(String user) {}

    public record AccountList(Map<String, AccountRole> roles) {}
}
