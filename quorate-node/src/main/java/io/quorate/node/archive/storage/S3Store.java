package io.quorate.node.archive.storage;

import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.cluster.security.TrustStores;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * Stores objects in a bucket. The client contacts only the given endpoint: every setting that the SDK would otherwise take from
 * a profile, a proxy variable or an instance metadata service is fixed here.
 */
final class S3Store implements ObjectStore {
    private static final Pattern LOCATION = Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[^/]+)*)/?");
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
    private static final int DELETION_CONCURRENCY = 8;

    private final String bucket;
    private final String prefix;
    private final ArchiveAccess.S3Options options;
    private final S3Client client;

    S3Store(String location, String group, ArchiveAccess.S3Options options) {
        this(location, group, options, CALL_TIMEOUT);
    }

    S3Store(String location, String group, ArchiveAccess.S3Options options, Duration callTimeout) {
        Matcher matcher = LOCATION.matcher(location);
        if (!matcher.matches() || (location + "/").matches(".*/\\.\\.?/.*")) {
            throw OperationException.ofInvalidInput(
                    "invalid archive location '%s': expected s3://BUCKET/PREFIX".formatted(location));
        }
        bucket = matcher.group(1);
        prefix = (matcher.group(2) + "/" + group + "/").substring(1);
        this.options = options;
        client = createClient(options, callTimeout);
    }

    private static S3Client createClient(ArchiveAccess.S3Options options, Duration callTimeout) {
        if (options.region().isBlank()
                || options.accessKeyId().isBlank()
                || options.secretAccessKey().isBlank()) {
            throw OperationException.ofInvalidInput(
                    "invalid S3 options: region, access_key_id or secret_access_key is empty");
        }
        // HttpURLConnection cannot abort a TLS connection while a write to it is blocked.
        Apache5HttpClient.Builder http = Apache5HttpClient.builder()
                .connectionTimeout(CONNECT_TIMEOUT)
                .socketTimeout(SOCKET_TIMEOUT)
                .expectContinueEnabled(false)
                .proxyConfiguration(ProxyConfiguration.builder()
                        .useSystemPropertyValues(false)
                        .useEnvironmentVariableValues(false)
                        .build());
        if (options.authorities() != null) {
            http.tlsTrustManagersProvider(createTrustManagers(options.authorities())::getTrustManagers);
        }
        return S3Client.builder()
                .endpointOverride(parseEndpoint(options.endpoint()))
                .region(Region.of(options.region()))
                .credentialsProvider(StaticCredentialsProvider.create(
                        options.sessionToken() == null
                                ? AwsBasicCredentials.create(options.accessKeyId(), options.secretAccessKey())
                                : AwsSessionCredentials.create(
                                        options.accessKeyId(), options.secretAccessKey(), options.sessionToken())))
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .crossRegionAccessEnabled(false)
                .disableS3ExpressSessionAuth(true)
                // Many compatible servers lack the checksum trailers, and every object has an authentication tag.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .overrideConfiguration(configuration -> configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallTimeout(callTimeout))
                .httpClientBuilder(http)
                .build();
    }

    private static TrustManagerFactory createTrustManagers(String authorities) {
        try {
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(TrustStores.createTrustStore(authorities));
            return factory;
        } catch (GeneralSecurityException | IOException e) {
            throw OperationException.ofFailure("invalid S3 option ca_file, expected PEM certificates", e);
        }
    }

    /** The message omits {@code text}, which may have a password. */
    private static URI parseEndpoint(String text) {
        try {
            URI uri = new URI(text);
            if (text.matches("https?://[^@?#]+") && uri.getHost() != null) {
                return uri;
            }
        } catch (URISyntaxException _) {
            // Reported below.
        }
        throw OperationException.ofInvalidInput(
                "invalid S3 endpoint: expected https://HOST[:PORT] or http://HOST[:PORT], without a user or a query");
    }

    @Override
    public void putObject(String name, byte[] content) {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
        callServer(
                "write",
                name,
                () -> client.putObject(request -> request.bucket(bucket).key(prefix + name), body));
    }

    @Override
    public byte @Nullable [] findObject(String name) {
        return this.<byte @Nullable []>callServer("read", name, () -> {
            try {
                return client.getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name))
                        .asByteArrayUnsafe();
            } catch (NoSuchKeyException _) {
                return null;
            }
        });
    }

    @Override
    public void listObjects(String directory, Consumer<String> visitor) {
        callServer("list", directory, () -> {
            client.listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix + directory))
                    .contents()
                    .forEach(object -> visitor.accept(object.key().substring(prefix.length())));
            return true;
        });
    }

    /** Compatible servers disagree about the checksum that a request for several objects needs. */
    @Override
    public void deleteObjects(List<String> names) {
        for (List<String> batch : names.stream()
                .gather(Gatherers.windowFixed(DELETION_CONCURRENCY))
                .toList()) {
            Parallel.runAll(
                    batch,
                    DELETION_CONCURRENCY,
                    name -> callServer(
                            "delete",
                            name,
                            () -> client.deleteObject(
                                    request -> request.bucket(bucket).key(prefix + name))));
        }
    }

    /** The failure has no cause, because a server's message can repeat a credential. */
    @SuppressWarnings("UnusedException")
    private <T extends @Nullable Object> T callServer(String operation, String name, Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException | UncheckedIOException | IllegalArgumentException | IllegalStateException e) {
            throw OperationException.ofFailure("cannot %s %s/%s at %s: %s"
                    .formatted(
                            operation,
                            this,
                            name,
                            options.endpoint(),
                            options.redactCredentials(Objects.requireNonNullElse(e.getMessage(), e.toString()))));
        }
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return ArchiveAccess.S3_SCHEME + bucket + "/" + prefix.substring(0, prefix.length() - 1);
    }
}
