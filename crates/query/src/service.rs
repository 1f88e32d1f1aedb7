//! The Arrow Flight SQL protocol: authentication, statements and catalog listings.
//!
//! `GetFlightInfo` only plans. The position is chosen when `DoGet` runs, so a ticket never yields a stale result.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::pin::Pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::decode::FlightRecordBatchStream;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::{SqlInfoData, SqlInfoDataBuilder};
use arrow_flight::sql::server::{FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::*;
use arrow_flight::{
    Action, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo, HandshakeRequest, HandshakeResponse, IpcMessage,
    SchemaAsIpc, Ticket,
};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use tonic::metadata::MetadataMap;
use tonic::{Request, Response, Status, Streaming};
use waterline_protocol::analytics::Principal;
use waterline_protocol::authorization::parse_authorization;
use waterline_protocol::config::Secret;
use waterline_protocol::offload::{PROBE_ACTION, RUN_ACTION};
use waterline_types::Lsn;

use crate::engine::{Engine, QueryScope, Strategy};
use crate::sql::results::ResultFormat;
use crate::statement::Statement;
use crate::status::convert_to_status;
use crate::{DATABASE_HEADER, DROP_PAGES_ACTION, FORMAT_HEADER, JOIN_HEADER, LSN_HEADER, offload};

type Reply<T> = Result<Response<T>, Status>;
type ReplyStream<T> = Pin<Box<dyn Stream<Item = Result<T, Status>> + Send>>;
type InfoRequest = Request<FlightDescriptor>;
type DataReply = Reply<ReplyStream<FlightData>>;

const READ_ONLY_MESSAGE: &str = "the query server is read-only; write through PostgreSQL";

pub struct QueryService {
    engine: Arc<Engine>,
    sql_info: SqlInfoData,
}

impl QueryService {
    pub fn new(engine: Arc<Engine>) -> Self {
        let mut builder = SqlInfoDataBuilder::new();
        builder.append(SqlInfo::FlightSqlServerName, "Waterline");
        builder.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
        builder.append(SqlInfo::FlightSqlServerReadOnly, true);
        builder.append(SqlInfo::FlightSqlServerSql, true);
        builder.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
        builder.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
        Self { engine, sql_info: builder.build().expect("the server's SQL information is valid") }
    }

    /// Every handler calls this first.
    fn authenticate_request(&self, headers: &MetadataMap) -> Result<QueryScope, Status> {
        let token = extract_token(headers).unwrap_or_default();
        let principal = Principal::authenticate_token(&self.engine.config, &token)
            .ok_or_else(|| Status::unauthenticated("the analytics token is missing or wrong"))?;
        let get_header = |name| headers.get(name).map(|value| percent_encoding::percent_decode(value.as_bytes()));
        let parse_lsn = |text: std::borrow::Cow<str>| {
            text.parse().map(Lsn).map_err(|_| Status::invalid_argument(format!("{LSN_HEADER} {text:?} is not an LSN")))
        };
        Ok(QueryScope {
            principal,
            role_id: BuildHasherDefault::<DefaultHasher>::new().hash_one(token),
            offload: None,
            strategy: match get_header(JOIN_HEADER).map(|name| name.decode_utf8_lossy()).as_deref() {
                None | Some("hash") => Strategy::InMemory,
                Some("merge") => Strategy::Spilling,
                Some(other) => {
                    return Err(Status::invalid_argument(format!("{JOIN_HEADER} {other:?} is neither hash nor merge")));
                }
            },
            format: match get_header(FORMAT_HEADER).map(|name| name.decode_utf8_lossy()).as_deref() {
                None | Some("arrow") => ResultFormat::Arrow,
                Some("text") => ResultFormat::Text,
                Some(other) => {
                    return Err(Status::invalid_argument(format!(
                        "{FORMAT_HEADER} {other:?} is neither arrow nor text"
                    )));
                }
            },
            database: get_header(DATABASE_HEADER).map(|name| name.decode_utf8_lossy().into_owned()),
            lsn: get_header(LSN_HEADER).map(|text| parse_lsn(text.decode_utf8_lossy())).transpose()?,
        })
    }

    async fn describe_statement(&self, statement: Statement, request: InfoRequest) -> Reply<FlightInfo> {
        let scope = self.authenticate_request(request.metadata())?;
        let schema = self.engine.describe_result(&scope, &statement).await.map_err(convert_to_status)?;
        self.build_flight_info(TicketStatementQuery { statement_handle: statement.encode_handle() }, &schema, request)
    }

    fn build_flight_info(
        &self,
        ticket: impl ProstMessageExt,
        schema: &Schema,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.authenticate_request(request.metadata())?;
        let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(ticket.as_any().encode_to_vec()));
        let info = FlightInfo::new().try_with_schema(schema).map_err(FlightError::from)?;
        Ok(Response::new(info.with_endpoint(endpoint).with_descriptor(request.into_inner())))
    }

    async fn list_tables(&self, request: &Request<Ticket>) -> Result<Vec<crate::catalog::TableSummary>, Status> {
        let scope = self.authenticate_request(request.metadata())?;
        self.engine.list_tables(&scope).await.map_err(convert_to_status)
    }
}

fn extract_token(headers: &MetadataMap) -> Option<String> {
    parse_authorization(headers.get("authorization")?.as_bytes())
}

fn send_batches(
    schema: SchemaRef,
    batches: impl Stream<Item = Result<RecordBatch, FlightError>> + Send + 'static,
) -> Response<ReplyStream<FlightData>> {
    Response::new(FlightDataEncoderBuilder::new().with_schema(schema).build(batches).map_err(Status::from).boxed())
}

fn send_batch(batch: RecordBatch) -> DataReply {
    Ok(send_batches(batch.schema(), stream::iter([Ok(batch)])))
}

#[tonic::async_trait]
impl FlightSqlService for QueryService {
    type FlightService = Self;

    async fn do_handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<ReplyStream<HandshakeResponse>> {
        self.authenticate_request(request.metadata())?;
        let header = format!("Bearer {}", Secret(extract_token(request.metadata()).unwrap_or_default()).encode_token());
        let header = header.parse().map_err(|_| Status::invalid_argument("the token is not a valid header value"))?;
        let mut response = Response::new(stream::iter([Ok(HandshakeResponse::default())]).boxed());
        response.metadata_mut().insert("authorization", header);
        Ok(response)
    }

    async fn get_flight_info_statement(&self, query: CommandStatementQuery, request: InfoRequest) -> Reply<FlightInfo> {
        self.describe_statement(Statement::from_sql(query.query), request).await
    }

    async fn get_flight_info_prepared_statement(
        &self,
        query: CommandPreparedStatementQuery,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.describe_statement(Statement::decode_handle(&query.prepared_statement_handle)?, request).await
    }

    async fn do_get_statement(&self, ticket: TicketStatementQuery, request: Request<Ticket>) -> DataReply {
        let scope = self.authenticate_request(request.metadata())?;
        let statement = Statement::decode_handle(&ticket.statement_handle)?;
        let result = self.engine.execute_statement(scope, statement).await.map_err(convert_to_status)?;
        let mut response = send_batches(result.schema, result.batches.map_err(|error| convert_to_status(error).into()));
        response.metadata_mut().insert(LSN_HEADER, result.lsn.0.into());
        Ok(response)
    }

    async fn do_action_create_prepared_statement(
        &self,
        query: ActionCreatePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        let scope = self.authenticate_request(request.metadata())?;
        let statement = Statement::from_sql(query.query);
        let schema = self.engine.describe_result(&scope, &statement).await.map_err(convert_to_status)?;
        let IpcMessage(dataset_schema) =
            SchemaAsIpc::new(&schema, &IpcWriteOptions::default()).try_into().map_err(FlightError::from)?;
        let prepared_statement_handle = statement.encode_handle();
        Ok(ActionCreatePreparedStatementResult { prepared_statement_handle, dataset_schema, ..Default::default() })
    }

    async fn do_put_prepared_statement_query(
        &self,
        query: CommandPreparedStatementQuery,
        request: Request<PeekableFlightDataStream>,
    ) -> Result<DoPutPreparedStatementResult, Status> {
        self.authenticate_request(request.metadata())?;
        let mut statement = Statement::decode_handle(&query.prepared_statement_handle)?;
        let mut batches = FlightRecordBatchStream::new_from_flight_data(request.into_inner().map_err(Into::into));
        let mut row_count = 0;
        while let Some(batch) = batches.try_next().await? {
            row_count += batch.num_rows();
            if row_count > 1 {
                return Err(Status::invalid_argument("a query takes one row of parameters"));
            }
            if batch.num_rows() == 1 {
                statement.bind_parameters(&batch).map_err(convert_to_status)?;
            }
        }
        Ok(DoPutPreparedStatementResult { prepared_statement_handle: Some(statement.encode_handle()) })
    }

    async fn do_action_close_prepared_statement(
        &self,
        _: ActionClosePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<(), Status> {
        self.authenticate_request(request.metadata()).map(drop)
    }

    async fn do_action_fallback(&self, request: Request<Action>) -> Reply<ReplyStream<arrow_flight::Result>> {
        let action = request.get_ref();
        if ![DROP_PAGES_ACTION, PROBE_ACTION, RUN_ACTION].contains(&&*action.r#type) {
            return Err(Status::unimplemented(format!("action {:?} is not supported", action.r#type)));
        }
        let is_accepted = |token: String| {
            self.engine.config.with_current(|config| {
                config.credentials.iter_cluster_secrets().any(|secret| secret.matches_token(&token))
            })
        };
        if !extract_token(request.metadata()).is_some_and(is_accepted) {
            return Err(Status::unauthenticated("the action requires credentials.cluster_secret"));
        }
        match &*action.r#type {
            RUN_ACTION => return offload::run_statement(&self.engine, &action.body).await,
            PROBE_ACTION => offload::check_health(&self.engine).await.map_err(convert_to_status)?,
            _ => self.engine.drop_caches(),
        }
        Ok(Response::new(stream::empty().boxed()))
    }

    async fn do_put_statement_update(
        &self,
        _: CommandStatementUpdate,
        _: Request<PeekableFlightDataStream>,
    ) -> Result<i64, Status> {
        Err(Status::unimplemented(READ_ONLY_MESSAGE))
    }

    async fn get_flight_info_sql_info(&self, query: CommandGetSqlInfo, request: InfoRequest) -> Reply<FlightInfo> {
        self.build_flight_info(query, &self.sql_info.schema(), request)
    }

    async fn do_get_sql_info(&self, query: CommandGetSqlInfo, request: Request<Ticket>) -> DataReply {
        self.authenticate_request(request.metadata())?;
        send_batch(query.into_builder(&self.sql_info).build()?)
    }

    async fn get_flight_info_catalogs(&self, query: CommandGetCatalogs, request: InfoRequest) -> Reply<FlightInfo> {
        self.build_flight_info(query, &query.into_builder().schema(), request)
    }

    async fn do_get_catalogs(&self, query: CommandGetCatalogs, request: Request<Ticket>) -> DataReply {
        let mut tables = self.list_tables(&request).await?;
        tables.dedup_by(|left, right| left.database == right.database);
        let mut builder = query.into_builder();
        tables.into_iter().for_each(|table| builder.append(table.database));
        send_batch(builder.build()?)
    }

    async fn get_flight_info_schemas(&self, query: CommandGetDbSchemas, request: InfoRequest) -> Reply<FlightInfo> {
        self.build_flight_info(query.clone(), &query.into_builder().schema(), request)
    }

    async fn do_get_schemas(&self, query: CommandGetDbSchemas, request: Request<Ticket>) -> DataReply {
        let mut tables = self.list_tables(&request).await?;
        tables.dedup_by(|left, right| (&left.database, &left.namespace) == (&right.database, &right.namespace));
        let mut builder = query.into_builder();
        tables.into_iter().for_each(|table| builder.append(table.database, table.namespace));
        send_batch(builder.build()?)
    }

    async fn get_flight_info_tables(&self, query: CommandGetTables, request: InfoRequest) -> Reply<FlightInfo> {
        self.build_flight_info(query.clone(), &query.into_builder().schema(), request)
    }

    async fn do_get_tables(&self, query: CommandGetTables, request: Request<Ticket>) -> DataReply {
        let mut builder = query.into_builder();
        for table in self.list_tables(&request).await? {
            builder.append(table.database, table.namespace, table.name, "TABLE", &table.schema)?;
        }
        send_batch(builder.build()?)
    }

    async fn get_flight_info_table_types(
        &self,
        query: CommandGetTableTypes,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.build_flight_info(query, &query.into_builder().schema(), request)
    }

    async fn do_get_table_types(&self, query: CommandGetTableTypes, request: Request<Ticket>) -> DataReply {
        self.authenticate_request(request.metadata())?;
        let mut builder = query.into_builder();
        builder.append("TABLE");
        send_batch(builder.build()?)
    }
}
