package io.quorate.node.account;

import io.quorate.base.Futures;
import io.quorate.base.OperationException;
import io.quorate.base.SqlException;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.AccountApi;
import io.quorate.cluster.admin.AccountApi.AccountRole;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.Role;
import io.quorate.mysql.auth.PasswordHash;
import io.quorate.node.account.AccountRegistry.Operation;
import io.quorate.store.GroupVersion;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Serves {@link AccountApi} by committing account entries. Its methods block the calling HTTP thread. */
public final class AccountEndpoints {
    private final AccountRegistry accounts;
    private final CommitService commits;
    private final Supplier<GroupVersion> groupVersion;

    public AccountEndpoints(AccountRegistry accounts, CommitService commits, Supplier<GroupVersion> groupVersion) {
        this.groupVersion = groupVersion;
        this.accounts = accounts;
        this.commits = commits;
    }

    public void registerRoutes(HttpRoutes routes) {
        routes.addEndpoint(
                AccountApi.ADD,
                request -> commitChange(
                        Operation.ADD,
                        new Account(
                                request.user(),
                                Role.valueOf(request.role().name()),
                                hashPassword(request.user(), request.password()))));
        routes.addEndpoint(
                AccountApi.SET_PASSWORD,
                request -> commitChange(
                        Operation.SET_PASSWORD,
                        new Account(request.user(), Role.READER, hashPassword(request.user(), request.password()))));
        routes.addEndpoint(
                AccountApi.REMOVE,
                request -> commitChange(Operation.REMOVE, new Account(request.user(), Role.READER, "")));
        routes.addEndpoint(AccountApi.LIST, _ -> listAccounts());
    }

    private AccountApi.AccountList listAccounts() {
        awaitOutcome(callback -> commits.confirmRead(commits.getWritableEpoch(), callback));
        Map<String, AccountRole> roles = new TreeMap<>();
        accounts.listAccounts()
                .forEach(account -> roles.put(
                        account.user(), AccountRole.valueOf(account.role().name())));
        return new AccountApi.AccountList(roles);
    }

    /** Keeps the hash of an unchanged password, so that a repeated command changes nothing. */
    private String hashPassword(String user, AccountApi.Password password) {
        Account existing = accounts.findAccount(user);
        return existing != null
                        && PasswordHash.parseText(existing.passwordHash()).matchesPassword(user, password.text())
                ? existing.passwordHash()
                : PasswordHash.fromPassword(user, password.text()).formatText();
    }

    private Empty commitChange(Operation operation, Account account) {
        try {
            Names.validateName(account.user());
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("invalid account: " + e.getMessage());
        }
        byte[] payload = AccountRegistry.encodeEntry(operation, account);
        awaitOutcome(callback -> {
            if (account.role() == Role.REPLICATION) {
                groupVersion.get().requireAtLeast(GroupVersion.V4, "The role replication");
            }
            commits.submit(commits.getWritableEpoch(), payload, callback);
        });
        return Empty.INSTANCE;
    }

    private static void awaitOutcome(Consumer<CommitService.Callback> request) {
        try {
            Futures.joinFuture(CommitService.adaptCallback(request));
        } catch (SqlException error) {
            OperationException.Kind kind = switch (error.getCode()) {
                case WRITE_REFUSED -> OperationException.Kind.NOT_PRIMARY;
                case OUTCOME_UNKNOWN -> OperationException.Kind.OUTCOME_UNKNOWN;
                case OBJECT_DOES_NOT_EXIST -> OperationException.Kind.NOT_FOUND;
                default -> OperationException.Kind.REFUSED;
            };
            throw new OperationException(kind, error.getMessage());
        }
    }
}
