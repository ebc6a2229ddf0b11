package io.quorate.cli.setup;

import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.common.GroupResults;
import io.quorate.cli.common.TextTable;
import io.quorate.cluster.admin.AccountApi;
import io.quorate.cluster.admin.AccountApi.AccountRole;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.security.ClientOptionFile;
import io.quorate.cluster.security.Credentials;
import io.quorate.platform.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate user}. Each group replicates its own accounts; a change can be repeated until all groups have it. */
@Command(
        name = "user",
        description = "Manage SQL accounts.",
        subcommands = {
            UserCommand.Add.class,
            UserCommand.SetPassword.class,
            UserCommand.Remove.class,
            UserCommand.ListUsers.class
        })
public final class UserCommand {
    private static final int MIN_PASSWORD_LENGTH = 16;

    private abstract static class GroupsCommand extends ClusterCommand {
        @Option(names = "--groups", paramLabel = "LIST|all", description = "The groups (default: all).")
        private @Nullable String groupNames;

        final <Q, R> GroupResults<R> callPrimaries(Endpoint<Q, R> endpoint, Q request) {
            return GroupResults.callGroups(
                    selectGroups(groupNames), group -> getClient().callPrimary(group, endpoint, request, getTimeout()));
        }
    }

    private abstract static class ChangeCommand extends GroupsCommand {
        @Parameters(paramLabel = "USER", description = "The account name.")
        String user = "";

        final void checkFailures(GroupResults<Empty> outcomes) {
            if (!outcomes.failures().isEmpty()) {
                throw new OperationException(
                        outcomes.getCommonFailureKind(),
                        "cannot change user %s in groups %s".formatted(user, outcomes.describeFailures()));
            }
        }
    }

    private abstract static class PasswordCommand extends ChangeCommand {
        @Option(
                names = "--password-file",
                paramLabel = "FILE",
                description =
                        "Read the password from the first line of FILE or /dev/stdin (default: generate and print one).")
        private @Nullable Path passwordFile;

        abstract GroupResults<Empty> storePassword(AccountApi.Password password);

        @Override
        protected final void runCommand() {
            String password = passwordFile == null ? Credentials.generateSecret() : readPassword(passwordFile);
            GroupResults<Empty> outcomes = storePassword(new AccountApi.Password(password));
            if (passwordFile == null && !isEveryGroupUnchanged(outcomes)) {
                printResult(Map.of("user", user, "password", password), "user=" + user + "\npassword=" + password);
            } else if (outcomes.failures().isEmpty()) {
                printResult(Map.of("user", user), "user=" + user);
            }
            checkFailures(outcomes);
            if (user.equals(Credentials.ADMIN_USER)) {
                printDiagnostic("update the password in " + ClientOptionFile.getPath(getCluster()));
            }
        }

        private static boolean isEveryGroupUnchanged(GroupResults<Empty> outcomes) {
            return outcomes.results().isEmpty()
                    && outcomes.failures().values().stream()
                            .noneMatch(failure -> failure.getKind() == OperationException.Kind.OUTCOME_UNKNOWN);
        }

        private static String readPassword(Path file) {
            String password;
            try {
                password = TextFiles.readText(file).lines().findFirst().orElse("");
            } catch (IOException e) {
                throw OperationException.ofInvalidInput(
                        "cannot read --password-file: " + OperationException.describeCause(e));
            }
            if (password.length() < MIN_PASSWORD_LENGTH) {
                throw OperationException.ofInvalidInput(
                        "the password in %s is too short, expected at least %d characters; omit --password-file to generate one"
                                .formatted(file, MIN_PASSWORD_LENGTH));
            }
            return password;
        }
    }

    @Command(name = "add", description = "Create an account.")
    static final class Add extends PasswordCommand {
        @Option(
                names = "--role",
                paramLabel = "reader|replication|writer|admin",
                description = "The account's role (default: reader).")
        private AccountRole role = AccountRole.READER;

        @Override
        GroupResults<Empty> storePassword(AccountApi.Password password) {
            return callPrimaries(AccountApi.ADD, new AccountApi.NewAccount(user, role, password));
        }
    }

    @Command(name = "set-password", description = "Change an account's password and close its connections.")
    static final class SetPassword extends PasswordCommand {
        @Override
        GroupResults<Empty> storePassword(AccountApi.Password password) {
            return callPrimaries(AccountApi.SET_PASSWORD, new AccountApi.NewPassword(user, password));
        }
    }

    @Command(name = "remove", description = "Delete an account and close its connections.")
    static final class Remove extends ChangeCommand {
        @Override
        protected void runCommand() {
            GroupResults<Empty> outcomes = callPrimaries(AccountApi.REMOVE, new AccountApi.AccountName(user));
            // A repeated command finds the account only in the groups that the first one missed.
            GroupResults<Empty> relevant = outcomes.withoutFailures(OperationException.Kind.NOT_FOUND);
            checkFailures(relevant.results().isEmpty() && relevant.failures().isEmpty() ? outcomes : relevant);
            printResult(Map.of("user", user), "removed user " + user);
        }
    }

    @Command(name = "list", description = "List the accounts of each group.")
    static final class ListUsers extends GroupsCommand {
        @Override
        protected void runCommand() {
            var accounts = callPrimaries(AccountApi.LIST, Empty.INSTANCE);
            accounts.throwIfAllFailed();
            for (OperationException failure : accounts.failures().values()) {
                printDiagnostic("quorate: " + failure.getMessage());
                setFailure(OperationException.Kind.FAILED);
            }
            Map<String, Map<String, AccountRole>> rolesByGroup = new LinkedHashMap<>();
            accounts.results().forEach((group, list) -> rolesByGroup.put(group, list.roles()));
            TextTable table = new TextTable("GROUP", "USER", "ROLE");
            rolesByGroup.forEach((group, roles) -> roles.forEach((user, role) -> table.addRow(group, user, role)));
            printResult(rolesByGroup, table.toString());
        }
    }
}
