# Sourced after cluster.sh: a MinIO server on loopback, which conda-forge's minio-server provides.
export AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark-secret
readonly s3_address=127.0.0.1:${S3_PORT:-19000}
readonly archive_url="s3://salvor/archive?endpoint=http://$s3_address"
readonly s3_directory=${S3_DIRECTORY:-$directory/s3}
mkdir -p "$s3_directory/salvor"
MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_BROWSER=off MINIO_UPDATE=off HOME=$directory \
	minio server --quiet --address "$s3_address" "$s3_directory" &>"$directory/s3.log" &
direct_pids+=($!)
until curl -sf "http://$s3_address/minio/health/cluster"; do sleep 0.1; done

# get_archive_figure NAME prints a total of `archive status`.
get_archive_figure() { "$salvor" archive status --brief --json | grep -o "\"$1\":[0-9.e-]*" | awk -F: 'NR == 1 {print $2}'; }
