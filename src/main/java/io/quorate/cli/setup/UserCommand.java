package io.quorate.cli.setup;

import static java.util.Objects.requireNonNullElse;

import io.quorate.cli.ClusterCommand;
import io.quorate.cli.TextTable;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.Names;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.Parallel;
import io.quorate.cluster.admin.AccountApi;
import io.quorate.cluster.admin.AccountApi.AccountRole;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.security.ClientOptionFile;
import io.quorate.cluster.security.Credentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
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

        final List<GroupConfig> getGroups() {
            return selectGroups(groupNames);
        }
    }

    private abstract static class ChangeCommand extends GroupsCommand {
        @Parameters(paramLabel = "USER", description = "The account name.")
        String user = "";

        /** Calls the primary of each group, and returns the failures by group name. */
        final <Q> SortedMap<String, OperationException> changeAccount(Endpoint<Q, Empty> endpoint, Q request) {
            SortedMap<String, OperationException> failures = new ConcurrentSkipListMap<>();
            List<GroupConfig> groups = getGroups();
            Parallel.runAll(groups, groups.size(), group -> {
                try {
                    getClient().callPrimary(group, endpoint, request, getTimeout());
                } catch (OperationException e) {
                    failures.put(group.name(), e);
                }
            });
            return failures;
        }

        final boolean isEveryGroupUnchanged(Map<String, OperationException> failures) {
            return failures.size() == getGroups().size()
                    && failures.values().stream()
                            .noneMatch(failure -> failure.getKind() == OperationException.Kind.OUTCOME_UNKNOWN);
        }

        final void checkFailures(SortedMap<String, OperationException> failures) {
            if (!failures.isEmpty()) {
                OperationException first = failures.firstEntry().getValue();
                boolean isUniform = failures.size() == getGroups().size()
                        && failures.values().stream().allMatch(failure -> failure.getKind() == first.getKind());
                throw new OperationException(
                        isUniform ? first.getKind() : OperationException.Kind.FAILED,
                        "cannot change user %s in groups %s: %s"
                                .formatted(user, String.join(",", failures.keySet()), first.getMessage()));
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

        abstract SortedMap<String, OperationException> storePassword(AccountApi.Password password);

        @Override
        protected final void runCommand() {
            String password = passwordFile == null ? Credentials.generateSecret() : readPassword(passwordFile);
            SortedMap<String, OperationException> failures = storePassword(new AccountApi.Password(password));
            if (passwordFile == null && !isEveryGroupUnchanged(failures)) {
                printResult(Map.of("user", user, "password", password), "user=" + user + "\npassword=" + password);
            } else if (failures.isEmpty()) {
                printResult(Map.of("user", user), "user=" + user);
            }
            checkFailures(failures);
            if (user.equals(Credentials.ADMIN_USER)) {
                printDiagnostic("update the password in " + ClientOptionFile.getPath(getCluster()));
            }
        }

        private static String readPassword(Path file) {
            String password;
            try (BufferedReader reader = Files.newBufferedReader(file)) {
                password = requireNonNullElse(reader.readLine(), "");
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
                paramLabel = "reader|writer|admin",
                description = "The account's role (default: reader).")
        private AccountRole role = AccountRole.READER;

        @Override
        SortedMap<String, OperationException> storePassword(AccountApi.Password password) {
            return changeAccount(AccountApi.ADD, new AccountApi.NewAccount(user, role, password));
        }
    }

    @Command(name = "set-password", description = "Change an account's password and close its connections.")
    static final class SetPassword extends PasswordCommand {
        @Override
        SortedMap<String, OperationException> storePassword(AccountApi.Password password) {
            return changeAccount(AccountApi.SET_PASSWORD, new AccountApi.NewPassword(user, password));
        }
    }

    @Command(name = "remove", description = "Delete an account and close its connections.")
    static final class Remove extends ChangeCommand {
        @Override
        protected void runCommand() {
            SortedMap<String, OperationException> failures =
                    changeAccount(AccountApi.REMOVE, new AccountApi.AccountName(user));
            if (failures.size() < getGroups().size()) {
                failures.values().removeIf(failure -> failure.getKind() == OperationException.Kind.NOT_FOUND);
            }
            checkFailures(failures);
            printResult(Map.of("user", user), "removed user " + user);
        }
    }

    @Command(name = "list", description = "List the accounts of each group.")
    static final class ListUsers extends GroupsCommand {
        @Override
        protected void runCommand() {
            Map<String, Map<String, AccountRole>> rolesByGroup = new ConcurrentSkipListMap<>();
            List<GroupConfig> groups = getGroups();
            Parallel.runAll(
                    groups,
                    groups.size(),
                    group -> rolesByGroup.put(
                            group.name(),
                            getClient()
                                    .callPrimary(group, AccountApi.LIST, Empty.INSTANCE, getTimeout())
                                    .roles()));
            TextTable table = new TextTable("GROUP", "USER", "ROLE");
            rolesByGroup.forEach((group, roles) ->
                    roles.forEach((user, role) -> table.addRow(group, user, Names.formatConstant(role))));
            printResult(rolesByGroup, table.toString());
        }
    }
}
