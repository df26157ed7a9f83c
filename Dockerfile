# One image for every role: docker build --tag blindnotary .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo install --locked --no-default-features --path crates/cli --root /usr/local

FROM debian:bookworm-slim
RUN useradd --system --create-home --uid 10001 blindnotary && install -d -o blindnotary -m 700 /fleet /node /nodes /var/lib/blindnotary
# An archive's store is checked against these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /usr/local/bin/blindnotary /usr/local/bin/
USER blindnotary
ENTRYPOINT ["blindnotary"]
