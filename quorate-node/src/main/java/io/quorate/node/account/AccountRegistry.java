package io.quorate.node.account;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.cluster.security.Credentials;
import io.quorate.language.runtime.Role;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.EntryHandler;
import io.quorate.store.Store;
import io.quorate.store.check.MetadataDigester;
import io.quorate.store.payload.PayloadKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The accounts at this node's applied index: those from the cluster's credentials, and those that log entries added
 * or changed. The apply thread changes them, and any thread may read them.
 */
public final class AccountRegistry implements EntryHandler {
    private static final String KEY_PREFIX = MetadataDigester.ACCOUNT_PREFIX;
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_ACCOUNTS = 1_000;
    private static final Set<String> INTERNAL_USERS = Set.of(Credentials.INTERNAL_USER, RelayMessage.ROUTER_USER);

    /** Constant names are persisted in log entries. */
    enum Operation {
        ADD,
        SET_PASSWORD,
        REMOVE
    }

    private final Store store;
    private final Account initialAdminAccount;
    private final AdminTokens adminTokens;
    private volatile Account internalAccount;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Map<String, Account> accounts = Map.of();

    private AccountRegistry(Store store, Credentials credentials) {
        this.store = store;
        initialAdminAccount = Account.createBuiltIn(Credentials.ADMIN_USER, List.of(credentials.adminPassword()));
        adminTokens = credentials.adminTokens();
        internalAccount = createInternalAccount(adminTokens);
    }

    /** Loads the accounts and registers their entry handler. Call it before the store applies any entry. */
    public static AccountRegistry open(Store store, Credentials credentials) {
        AccountRegistry registry = new AccountRegistry(store, credentials);
        store.getApplier().registerHandler(PayloadKind.ACCOUNT, registry);
        credentials.adminTokens().addListener(registry::updateInternalAccount);
        return registry;
    }

    private static Account createInternalAccount(AdminTokens tokens) {
        return Account.createBuiltIn(Credentials.INTERNAL_USER, tokens.listAcceptedTokens());
    }

    private void updateInternalAccount() {
        internalAccount = createInternalAccount(adminTokens);
        listeners.forEach(Runnable::run);
    }

    /** Encodes a log entry. Only {@code ADD} uses the role of {@code account}, and {@code REMOVE} only its user. */
    static byte[] encodeEntry(Operation operation, Account account) {
        ByteWriter out = PayloadKind.ACCOUNT.startPayload();
        out.writeBytes(encodeAccount(account));
        out.writeString(operation.name());
        return out.toByteArray();
    }

    public @Nullable Account findAccount(String user) {
        return user.equals(Credentials.INTERNAL_USER) ? internalAccount : accounts.get(user);
    }

    /** Calls {@code listener}, which must not block, after each change of an account or of the admin tokens. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Returns the accounts that operators manage. */
    List<Account> listAccounts() {
        return List.copyOf(accounts.values());
    }

    @Override
    public void loadState() {
        Map<String, Account> loaded = new HashMap<>();
        Stream<Account> stored =
                store.listMetadata(KEY_PREFIX).values().stream().map(value -> readAccount(new ByteReader(value)));
        Stream.concat(Stream.of(initialAdminAccount), stored)
                .forEachOrdered(account -> loaded.put(account.user(), account));
        publishAccounts(loaded);
    }

    @Override
    public ApplyResult applyEntry(long index, ByteReader body, Batch batch) {
        Account argument = readAccount(body);
        Account result;
        try {
            result = computeResult(Operation.valueOf(body.readString()), argument);
        } catch (SqlException e) {
            return new ApplyResult.Rejected(e);
        }
        Map<String, Account> changed = new HashMap<>(accounts);
        if (result == null) {
            changed.remove(argument.user());
            batch.deleteMetadata(KEY_PREFIX + argument.user());
        } else {
            changed.put(result.user(), result);
            batch.putMetadata(KEY_PREFIX + result.user(), encodeAccount(result));
        }
        publishAccounts(changed);
        return ApplyResult.APPLIED;
    }

    /** Returns the account after {@code operation}, or null if that removes it. */
    private @Nullable Account computeResult(Operation operation, Account argument) {
        String user = argument.user();
        Account existing = accounts.get(user);
        if (INTERNAL_USERS.contains(user) || (operation == Operation.REMOVE && user.equals(Credentials.ADMIN_USER))) {
            throw new SqlException(ErrorCode.USER_OPERATION_FAILED, "user '" + user + "' is built in");
        }
        if (operation == Operation.ADD) {
            if (existing != null && !existing.equals(argument)) {
                throw new SqlException(
                        ErrorCode.USER_OPERATION_FAILED,
                        "user '%s' exists; use 'quorate user set-password' or 'quorate user remove'".formatted(user));
            }
            // The internal account counts toward the limit.
            if (existing == null && accounts.size() + 1 >= MAX_ACCOUNTS) {
                throw new SqlException(ErrorCode.USER_OPERATION_FAILED, "too many accounts: limit=" + MAX_ACCOUNTS);
            }
            return argument;
        }
        if (existing == null) {
            throw new SqlException(ErrorCode.OBJECT_DOES_NOT_EXIST, "user '" + user + "' does not exist");
        }
        return operation == Operation.REMOVE ? null : new Account(user, existing.role(), argument.passwordHash());
    }

    private void publishAccounts(Map<String, Account> changed) {
        accounts = Map.copyOf(changed);
        listeners.forEach(Runnable::run);
    }

    private static byte[] encodeAccount(Account account) {
        ByteWriter out = new ByteWriter();
        out.writeByte(FORMAT_VERSION);
        out.writeString(account.user());
        out.writeString(account.role().name());
        out.writeString(account.passwordHash());
        return out.toByteArray();
    }

    private static Account readAccount(ByteReader in) {
        in.checkFormatVersion("account", FORMAT_VERSION);
        return new Account(in.readString(), Role.valueOf(in.readString()), in.readString());
    }
}
